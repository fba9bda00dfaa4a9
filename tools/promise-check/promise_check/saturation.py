"""Measures whether the recorder had enough CPU time. Its own delay is part of every recorded time."""

import contextlib
import math
import time
from pathlib import Path

from .history import EventWriter, History, RecorderLoad
from .timing import TOTALITY_LIMIT_SECONDS, check_timing, merge_intervals
from .verdict import Verdict

SAMPLE_INTERVAL_SECONDS = 1
# An interpreter runs one thread at a time, so a process that runs or waits for a CPU for this share has no reserve.
SATURATED_SHARE = 0.9
# A saturated recorder can cause violations of these promises by itself.
TIMED_PROMISES = {"availability", "latency", "progress_time", "recovery_time", "totality_time"}


def read_thread_times() -> dict[str, tuple[int, int]]:
    """Returns the nanoseconds that each thread of this process has run, and has waited in a run queue."""
    times = {}
    for directory in Path("/proc/self/task").iterdir():
        # A thread may exit after it was listed.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            running_time, waiting_time, _ = map(int, (directory / "schedstat").read_bytes().split())
            times[directory.name] = (running_time, waiting_time)
    return times


def record_load(writer: EventWriter, node_name: str, end_time: float) -> None:
    start, previous = time.time(), read_thread_times()
    while start < end_time:
        time.sleep(SAMPLE_INTERVAL_SECONDS)
        end, current = time.time(), read_thread_times()
        running_time, waiting_time = (
            sum(times[index] - previous.get(thread, (0, 0))[index] for thread, times in current.items()) / 1e9
            for index in range(2)
        )
        writer.write_event(RecorderLoad(node_name, start, end, running_time, waiting_time))
        start, previous = end, current


def check_saturation(history: History, verdict: Verdict) -> None:
    """A long saturation invalidates the run, unless the run has a violation that the saturation cannot explain."""
    longest, excluded = 0.0, []
    for node in history.nodes:
        loads = [load for load in history.recorder_loads if load.node == node]
        saturated = [
            (load.start, load.end)
            for load in loads
            if load.running_time + load.waiting_time > SATURATED_SHARE * (load.end - load.start)
        ]
        for start, end in merge_intervals(saturated):
            longest = max(longest, end - start)
            # Sampling ends with the workload, so a saturation in the last sample has no known end.
            excluded.append((start, math.inf if end == loads[-1].end else end))
    verdict.measurements[f"max recorder saturation (limit {TOTALITY_LIMIT_SECONDS} s)"] = round(longest, 2)
    # A shorter saturation is normal while a client reads a whole log again.
    if longest > TOTALITY_LIMIT_SECONDS:
        unsaturated_verdict = Verdict()
        check_timing(history, unsaturated_verdict, excluded)
        verdict.is_invalid = set(verdict.violations) <= TIMED_PROMISES - set(unsaturated_verdict.violations)
