#!/usr/bin/env bash
# Usage: fuzz/run.sh [SECONDS [TARGET...]]
# Runs the fuzz targets in parallel on the stable toolchain. A failing input is written to fuzz/artifacts/.
set -euo pipefail
cd "$(dirname "$0")"
seconds=${1:-10}
targets=("${@:2}")
if ((${#targets[@]} == 0)); then
    mapfile -t targets < <(basename -s .rs fuzz_targets/*.rs)
fi

# With an explicit --target, build scripts are not instrumented.
host=$(rustc --print host-tuple)
RUSTFLAGS="--cfg fuzzing -Cpasses=sancov-module -Cllvm-args=-sanitizer-coverage-level=4 \
-Cllvm-args=-sanitizer-coverage-inline-8bit-counters -Cllvm-args=-sanitizer-coverage-pc-table \
-Cllvm-args=-sanitizer-coverage-trace-compares" \
    cargo build --quiet --locked --bins --target "$host" --target-dir target

mkdir -p artifacts
process_ids=()
for target in "${targets[@]}"; do
    mkdir -p "corpus/$target"
    "target/$host/debug/$target" -max_total_time="$seconds" -timeout=60 -malloc_limit_mb=64 -len_control=0 -seed=1 \
        -artifact_prefix="artifacts/$target-" "corpus/$target" > "artifacts/$target.log" 2>&1 &
    process_ids+=($!)
done
exit_status=0
for index in "${!targets[@]}"; do
    line_count=1
    wait "${process_ids[index]}" || { exit_status=1; line_count=40; }
    echo "${targets[index]}: $(tail -n "$line_count" "artifacts/${targets[index]}.log")"
done
exit "$exit_status"
