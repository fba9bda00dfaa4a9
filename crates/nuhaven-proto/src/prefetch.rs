//! Cache hints. State that is kept per peer has usually left the cache between two packets of that peer.

use std::mem::MaybeUninit;

const CACHE_LINE_SIZE: usize = 64;
/// The state of so many chains fits in the first-level cache.
pub(crate) const PREFETCH_BATCH_SIZE: usize = 32;

/// Reads each cache line of `value`. Consecutive calls overlap, and unlike a long run of prefetches, none is dropped. It is
/// for data that is needed at once.
#[inline(always)]
pub(crate) fn load_value<T: ?Sized>(value: &T) {
    let (start, size) = (std::ptr::from_ref(value).cast::<MaybeUninit<u8>>(), size_of_val(value));
    // SAFETY: each offset is within `value`, whose bytes need not be initialized. No caller's value has an atomic field.
    let load_byte = |offset: usize| _ = unsafe { start.add(offset).read_volatile() };
    (0..size).step_by(CACHE_LINE_SIZE).for_each(load_byte);
    size.checked_sub(1).into_iter().for_each(load_byte);
}

/// Starts loading the cache lines of `value`, so that their latencies overlap. Has no effect on other CPUs than x86-64.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Like [`prefetch_value`]. `start` need not be valid for reads.
#[inline(always)]
pub fn prefetch_bytes(start: *const i8, size: usize) {
    for offset in (0..size + start.addr() % CACHE_LINE_SIZE).step_by(CACHE_LINE_SIZE) {
        prefetch_line(start.wrapping_add(offset));
    }
}

/// Starts loading the cache line at `_address`, which need not be valid for reads, into the second-level cache. AMD
/// processors drop prefetches into the first level while about 24 are outstanding. See `journal/node-cost.md`.
#[inline(always)]
pub fn prefetch_line<T>(_address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 CPU has SSE, and a prefetch has no effect on the program's state.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(_address.cast())
    };
}
