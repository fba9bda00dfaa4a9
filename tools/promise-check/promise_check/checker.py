"""Checks a history against every promise."""

from collections import Counter

from .history import NO_RESPONSE, Delivery, History
from .index import HistoryIndex
from .responses import ResponseChecker
from .saturation import check_saturation
from .streams import StreamChecker
from .timing import check_timing
from .verdict import Verdict

# Statuses after which a message may exist.
PUBLISHING_STATUSES = (201, 202, 500, NO_RESPONSE)


def get_signed_fields(record: Delivery) -> tuple[object, ...]:
    content = (record.list_signed_links(), record.key, record.digest, record.size)
    return (record.id, record.sender, record.seq, record.prev, record.timestamp, content)


def check_authenticity(index: HistoryIndex, verdict: Verdict) -> None:
    for record in index.messages.values():
        content = (record.digest, record.size, index.resolve_links(record.list_signed_links()))
        is_published = any(
            (attempt.digest, attempt.size, index.resolve_links(attempt.links)) == content
            and attempt.status in PUBLISHING_STATUSES
            and attempt.code != "unverifiable_retry"
            for attempt in index.attempts[record.sender, record.key]
        )
        verdict.check_condition("authenticity", is_published, "no accepted request matches {}", record)
    for record in index.history.list_deliveries():
        verdict.check_condition("authenticity", not record.forged_fields, "forged {0.forged_fields} in {0}", record)


def check_consistency(index: HistoryIndex, verdict: Verdict) -> None:
    slot_ids: dict[tuple[str, int], str] = {}
    for record in index.history.list_deliveries():
        expected = index.messages[slot_ids.setdefault((record.sender, record.seq), record.id)]
        is_equal = get_signed_fields(record) == get_signed_fields(expected)
        verdict.check_condition("consistency", is_equal, "{} differs from {}", record, expected)
    for publish in index.history.publishes:
        if publish.id is not None and publish.seq is not None:
            is_equal = slot_ids.setdefault((publish.node, publish.seq), publish.id) == publish.id
            verdict.check_condition("consistency", is_equal, "seq was assigned twice: {}", publish)
    for probe in index.history.probes:
        verdict.check_condition("no_equivocation", probe.evidence_count == 0, "evidence in {}", probe)


def check_totality(index: HistoryIndex, verdict: Verdict) -> None:
    read_nodes = {final_read.node for final_read in index.history.final_reads}
    for node, log in index.final_logs.items():
        verdict.check_condition("totality", node in read_nodes, "the final log of {} is unreadable", node)
        for record in index.messages.values():
            is_covered = record.id in log.covered_ids
            verdict.check_condition("totality", is_covered, "the final log of {} lacks {}", node, record)


def check_rosters(history: History, verdict: Verdict) -> None:
    final_versions = {probe.node: probe.roster_version for probe in history.probes if probe.state}
    expected = max((probe.roster_version for probe in history.probes), default=1)
    for node, version in final_versions.items():
        verdict.check_condition("rosters", version == expected, "{} has version {}, not {}", node, version, expected)
    verdict.measurements["roster version"] = expected


def check_coverage(index: HistoryIndex, verdict: Verdict) -> None:
    """A record without traffic must not pass, nor one in which a small retention limit had no effect."""
    history = index.history
    statuses = Counter(publish.status for publish in history.publishes)
    reply_count = sum(bool(record.list_signed_links()) for record in index.messages.values())
    checkpoint_client_count = sum(not node for _, node, _ in index.streams)
    counts = {"saved": statuses[201], "replies": reply_count, "checkpoint clients": checkpoint_client_count}
    verdict.check_condition("coverage", all(counts.values()), "a count is zero in {}", counts)
    if history.pruning_nodes:
        has_pruned = any(index.removal_times[node] for node in history.pruning_nodes)
        verdict.check_condition("coverage", has_pruned, "none of {} has pruned a message", history.pruning_nodes)
    records = [record for record in history.list_deliveries() if record.client == "cursor"]
    verdict.measurements |= {
        "counts": {
            "nodes": len(history.nodes),
            "messages": len(index.messages),
            "replies": reply_count,
            "queued": sum(publish.status == 202 and publish.seq is None for publish in history.publishes),
            "records": len(history.entries),
            "late": sum(record.late for record in records),
            "aliases": sum(record.is_alias for record in records),
            "unverified_links": sum(len(record.unverified_links) for record in records if not record.is_alias),
            "gaps": sum(gap.client == "cursor" and not gap.is_pruned_prefix for gap in history.list_gaps()),
            "stream_errors": len(history.stream_errors),
        },
        "publish statuses (-1 not sent, 0 no response)": dict(sorted(statuses.items())),
    }


def check_history(history: History) -> Verdict:
    index, verdict = HistoryIndex(history), Verdict()
    check_coverage(index, verdict)
    check_authenticity(index, verdict)
    check_consistency(index, verdict)
    check_totality(index, verdict)
    check_rosters(history, verdict)
    StreamChecker(index, verdict).check_streams()
    ResponseChecker(index, verdict).check_responses()
    check_timing(history, verdict, excluded=[])
    check_saturation(history, verdict)
    return verdict
