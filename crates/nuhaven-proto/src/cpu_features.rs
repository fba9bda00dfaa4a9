//! Selects instructions that the baseline x86-64 target lacks, at run time.

/// Calls `operation`, compiled with bit manipulation and AVX2 instructions if the processor has them. That applies only
/// to inlined code, so the closure and its hot callees need `#[inline(always)]`.
#[inline(always)]
pub fn run_with_cpu_features<T>(operation: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("popcnt")
    {
        #[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
        fn run_operation<T>(operation: impl FnOnce() -> T) -> T {
            operation()
        }
        // SAFETY: the processor has these features.
        return unsafe { run_operation(operation) };
    }
    operation()
}
