"""Checks the time limits, as clients observe them."""

from collections import Counter, defaultdict

from .history import History
from .verdict import Verdict

TOTALITY_LIMIT_SECONDS = 5
LATENCY_LIMIT_SECONDS = 2
# A node records a gap after this long without progress.
GAP_TIMEOUT_SECONDS = 60
# Permitted distance between a listed fault and the outage that it explains.
FAULT_TIME_TOLERANCE_SECONDS = 3

Interval = tuple[float, float]


def get_max_absent_count(node_count: int) -> int:
    """20% Byzantine plus 10% offline members, rounded as in docs/bounds.md."""
    offline_count = 0 if node_count in (1, 2, 3, 5, 6) else max(1, node_count // 10)
    return node_count // 5 + offline_count


def merge_intervals(intervals: list[Interval]) -> list[Interval]:
    merged: list[Interval] = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(end, merged[-1][1]))
        else:
            merged.append((start, end))
    return merged


def get_longest_available_time(start: float, end: float, outages: list[Interval]) -> float:
    """The longest part of `start` to `end` that overlaps none of the merged `outages`."""
    longest = 0.0
    for outage_start, outage_end in outages:
        longest = max(longest, min(outage_start, end) - start)
        start = max(start, outage_end)
    return max(longest, end - start)


def list_state_intervals(history: History, node: str, states: tuple[str | None, ...]) -> list[Interval]:
    """The intervals covered by consecutive probes of `node` whose state is in `states`."""
    intervals: list[Interval] = []
    start: float | None = None
    for probe in history.probes:
        if probe.node == node and probe.state in states:
            start = probe.start if start is None else start
            intervals.append((start, probe.end))
        elif probe.node == node:
            start = None
    return merge_intervals(intervals)


def is_near(first: Interval, second: Interval) -> bool:
    return max(first[0], second[0]) - min(first[1], second[1]) <= FAULT_TIME_TOLERANCE_SECONDS


def list_outages(history: History, node: str, verdict: Verdict, excluded: list[Interval]) -> list[Interval]:
    """When `node` was unreachable. Without a fault list, the node's own `cut_off` state stands for a partition."""
    if history.faults is None:
        return list_state_intervals(history, node, (None, "cut_off"))
    observed = list_state_intervals(history, node, (None,))
    faults = [fault for fault in history.faults if node in fault.targets]
    listed = [(fault.start, fault.end) for fault in faults]
    for outage in observed:
        is_listed = any(is_near(outage, interval) for interval in listed + excluded)
        verdict.check_condition("availability", is_listed, "{} did not answer during {}, without a fault", node, outage)
    for fault in faults:
        if fault.kind not in ("pause", "partition", "starve"):
            is_observed = any(is_near(outage, (fault.start, fault.end)) for outage in observed)
            verdict.check_condition("coverage", is_observed, "no client of {} observed {}", node, fault)
    return merge_intervals(observed + listed)


def list_quorum_outages(outages: dict[str, list[Interval]]) -> list[Interval]:
    intervals = [interval for node_outages in outages.values() for interval in node_outages]
    changes = sorted([(start, 1) for start, _ in intervals] + [(end, -1) for _, end in intervals])
    quorum_outages: list[Interval] = []
    absent_count, previous_time = 0, 0.0
    for change_time, change in changes:
        if absent_count > get_max_absent_count(len(outages)):
            quorum_outages.append((previous_time, change_time))
        absent_count, previous_time = absent_count + change, change_time
    return merge_intervals(quorum_outages)


def check_delays(verdict: Verdict, promise: str, limit: float, delays: list[tuple[float, str, str, float]]) -> None:
    """Each element of `delays` is (seconds, node, awaited event, end time)."""
    delays.sort(reverse=True)
    for delay in delays:
        verdict.check_condition(promise, delay[0] <= limit, "{:.2f} s at {} for {}, until {:.2f}", *delay)
    verdict.measurements[f"max {promise} (limit {limit} s)"] = round(delays[0][0], 2) if delays else None


def check_latency(verdict: Verdict, latencies: list[float]) -> None:
    if latencies:
        latencies.sort()
        p50, p99 = (round(latencies[int(len(latencies) * quantile)], 3) for quantile in (0.5, 0.99))
        verdict.measurements["latency between unaffected nodes"] = {"count": len(latencies), "p50": p50, "p99": p99}
        verdict.check_condition("latency", p99 <= LATENCY_LIMIT_SECONDS, "p99 is {} s", p99)


def list_gap_waits(history: History, node: str) -> list[Interval]:
    """The intervals in which `node` waited for history that it then reported as a gap."""
    gaps = [
        gap for gap in history.list_gaps() if (gap.client, gap.node, gap.is_pruned_prefix) == ("cursor", node, False)
    ]
    return merge_intervals([(gap.time - GAP_TIMEOUT_SECONDS - TOTALITY_LIMIT_SECONDS, gap.time) for gap in gaps])


def list_gap_descendants(history: History, node: str) -> set[str]:
    """The ids that `node` delivered after an ancestor that it has not delivered."""
    independent_ids: dict[int, set[str | None]] = defaultdict(lambda: {None})
    descendant_ids = set()
    for record in history.list_deliveries():
        if (record.client, record.node) != ("cursor", node):
            continue
        if independent_ids[record.generation].issuperset([record.prev, *record.list_signed_links()]):
            independent_ids[record.generation].add(record.id)
        else:
            descendant_ids.add(record.id)
    return descendant_ids


def check_timing(history: History, verdict: Verdict, excluded: list[Interval]) -> None:
    """No time limit applies during the `excluded` intervals."""
    node_outages = {node: list_outages(history, node, verdict, excluded) for node in history.nodes}
    quorum_outages = list_quorum_outages(node_outages)
    outages = {node: merge_intervals(node_outages[node] + quorum_outages + excluded) for node in history.nodes}
    gap_waits = {node: list_gap_waits(history, node) for node in history.nodes}
    outages_and_waits = {node: merge_intervals(outages[node] + gap_waits[node]) for node in history.nodes}
    gap_descendants = {node: list_gap_descendants(history, node) for node in history.nodes if gap_waits[node]}

    def get_exemptions(node: str, message_id: str) -> list[Interval]:
        return outages_and_waits[node] if message_id in gap_descendants.get(node, ()) else outages[node]

    verdict.measurements["faults"] = {
        "listed": None if history.faults is None else dict(Counter(fault.kind for fault in history.faults)),
        "node_outages": sum(map(len, node_outages.values())),
        "quorum_outages": len(quorum_outages),
    }
    arrival_times: dict[str, dict[str, float]] = defaultdict(dict)
    for record in sorted(history.list_deliveries(), key=lambda record: record.time):
        arrival_times[record.id].setdefault(record.node, record.time)
    delays = []
    for message_id, times in arrival_times.items():
        first_time = min(times.values())
        for node, end in times.items():
            delays.append(
                (get_longest_available_time(first_time, end, get_exemptions(node, message_id)), node, message_id, end)
            )
    check_delays(verdict, "totality_time", TOTALITY_LIMIT_SECONDS, delays)

    delays = [
        (get_longest_available_time(start, end, outages_and_waits[node]), node, "state ready", end)
        for node in history.nodes
        for start, end in list_state_intervals(history, node, ("recovering", "cut_off"))
    ]
    check_delays(verdict, "recovery_time", TOTALITY_LIMIT_SECONDS, delays)

    delays, latencies = [], []
    newest_first = sorted(history.publishes, key=lambda publish: -publish.start)
    for message_id, publish in {publish.id: publish for publish in newest_first if publish.id}.items():
        if not (times := arrival_times[message_id]):
            continue
        end = min(times.values())
        delay = get_longest_available_time(publish.start, end, outages[publish.node])
        delays.append((delay, publish.node, message_id, end))
        for node, arrival_time in times.items():
            if not any(
                start <= arrival_time and publish.start <= end + TOTALITY_LIMIT_SECONDS
                for start, end in get_exemptions(node, message_id) + outages[publish.node]
            ):
                latencies.append(arrival_time - publish.start)
    check_delays(verdict, "progress_time", TOTALITY_LIMIT_SECONDS + LATENCY_LIMIT_SECONDS, delays)
    check_latency(verdict, latencies)
