"""Checks the promises that do not depend on time limits. The workload prunes nothing and keeps one roster."""

from collections import Counter, defaultdict
from itertools import zip_longest

from .history import NO_RESPONSE, NOT_SENT, Delivery, History, Publish
from .saturation import check_saturation
from .timing import check_timing
from .verdict import Verdict

# Statuses after which a message may exist.
PUBLISHING_STATUSES = (201, 202, 500, NO_RESPONSE)


def get_signed_fields(record: Delivery) -> tuple[object, ...]:
    content = (record.links, record.key, record.digest, record.size)
    return (record.id, record.sender, record.seq, record.prev, record.timestamp, content)


def get_log_fields(record: Delivery) -> tuple[object, ...]:
    return (record.cursor, record.id, record.delivered_at, record.late, record.duplicate_of)


class Checker:
    def __init__(self, history: History) -> None:
        self.history = history
        self.verdict = Verdict()
        self.check_condition = self.verdict.check_condition
        self.messages: dict[str, Delivery] = {}
        # A checkpoint client's stream spans nodes, so its key has an empty node name.
        self.streams: dict[tuple[str, str, int], list[Delivery]] = defaultdict(list)
        for record in history.deliveries:
            self.messages.setdefault(record.id, record)
            node = "" if record.client.startswith("checkpoint") else record.node
            self.streams[record.client, node, record.generation].append(record)
        self.final_logs = {node: self.streams["final", node, 0] for node in history.nodes}
        self.final_ids = {node: {record.id for record in log} for node, log in self.final_logs.items()}
        self.attempts: dict[tuple[str, str], list[Publish]] = defaultdict(list)
        for publish in sorted(history.publishes, key=lambda publish: publish.start):
            self.attempts[publish.node, publish.key].append(publish)

    def was_unconfirmed_at_disk_loss(self, record: Delivery) -> bool:
        """Whether the sender lost its disk between the first attempt with this key and its first 201."""
        attempts = self.attempts[record.sender, record.key]
        end = min([attempt.start for attempt in attempts if attempt.status == 201] + [record.time])
        return bool(attempts) and self.history.has_lost_disk(record.sender, attempts[0].start, end)

    def check_authenticity(self) -> None:
        for record in self.messages.values():
            is_published = any(
                (attempt.digest, attempt.size, sorted(attempt.links))
                == (record.digest, record.size, sorted(record.links))
                and attempt.status in PUBLISHING_STATUSES
                for attempt in self.attempts[record.sender, record.key]
            )
            self.check_condition("authenticity", is_published, "no accepted request matches {}", record)

    def check_consistency(self) -> None:
        slot_ids: dict[tuple[str, int], str] = {}
        for record in self.history.deliveries:
            expected = self.messages[slot_ids.setdefault((record.sender, record.seq), record.id)]
            is_equal = get_signed_fields(record) == get_signed_fields(expected)
            self.check_condition("consistency", is_equal, "{} differs from {}", record, expected)
        for publish in self.history.publishes:
            if publish.id is not None and publish.seq is not None:
                is_equal = slot_ids.setdefault((publish.node, publish.seq), publish.id) == publish.id
                self.check_condition("consistency", is_equal, "seq was assigned twice: {}", publish)
        for probe in self.history.probes:
            self.check_condition("no_equivocation", probe.evidence_count == 0, "evidence in {}", probe)

    def check_order(self, stream: list[Delivery]) -> None:
        seen_ids: set[str | None] = {None}
        for record in stream:
            self.check_condition("no_duplicates", record.id not in seen_ids, "repeated {}", record)
            has_parents = record.prev in seen_ids and seen_ids.issuperset(record.links)
            self.check_condition("causal_order", has_parents, "prev or a link does not precede {}", record)
            seen_ids.add(record.id)

    def check_markers(self, log: list[Delivery]) -> None:
        """`late` and `duplicate_of` must be exact, and only a disk loss before confirmation permits them."""
        newest: dict[str, Delivery] = {}
        key_ids: dict[tuple[str, str], list[str]] = defaultdict(list)
        for record in log:
            is_late = record.sender in newest and record.seq < newest[record.sender].seq
            is_valid = record.late == is_late and (not is_late or self.was_unconfirmed_at_disk_loss(record))
            self.check_condition("sender_order", is_valid, "late={0.late}, reordered={1}: {0}", record, is_late)
            if not is_late:
                expected_prev = newest[record.sender].id if record.sender in newest else None
                is_valid = record.prev == expected_prev or self.history.has_lost_disk(record.sender, 0, record.time)
                self.check_condition("sender_order", is_valid, "fork without a disk loss at {}", record)
                newest[record.sender] = record
            earlier_ids = key_ids[record.sender, record.key]
            if earlier_ids:
                is_valid = record.duplicate_of in earlier_ids and self.was_unconfirmed_at_disk_loss(record)
            else:
                is_valid = record.duplicate_of is None
            template = "duplicate_of={0.duplicate_of}, earlier copies {1}: {0}"
            self.check_condition("idempotency", is_valid, template, record, earlier_ids)
            earlier_ids.append(record.id)

    def check_totality(self) -> None:
        read_nodes = {final_read.node for final_read in self.history.final_reads}
        for node, ids in self.final_ids.items():
            self.check_condition("totality", node in read_nodes, "the final log of {} is unreadable", node)
            for record in self.messages.values():
                self.check_condition("totality", record.id in ids, "the final log of {} lacks {}", node, record)

    def check_receipt(self, publish: Publish) -> None:
        missing_count = sum(publish.id not in ids for ids in self.final_ids.values())
        if publish.status == 201 or not self.history.has_lost_disk(publish.node, publish.start, float("inf")):
            promise = "durability" if publish.status == 201 else "pending_is_sent"
            self.check_condition(promise, missing_count == 0, "{} final logs lack {}", missing_count, publish)
        if record := self.messages.get(publish.id or ""):
            expected = (publish.node, publish.seq, publish.key, publish.digest)
            is_equal = (record.sender, record.seq, record.key, record.digest) == expected
            self.check_condition("responses", is_equal, "the receipt names another message: {}", publish)

    def check_attempts(self, attempts: list[Publish]) -> None:
        saved: Publish | None = None
        for publish in attempts:
            if publish.status in (429, 503):
                is_valid = publish.has_retry_after and (publish.status == 429 or publish.code == "recovering")
            elif publish.reuses_key:
                is_valid = (publish.status, publish.code) == (422, "key_reused")
            else:
                is_valid = publish.status in (201, 202)
            if publish.status not in (NOT_SENT, NO_RESPONSE):
                self.check_condition("responses", is_valid, "unexpected {0.status} {0.code}: {0}", publish)
            if publish.status not in (201, 202):
                continue
            self.check_receipt(publish)
            if saved and saved.end <= publish.start:
                is_equal = (publish.status, publish.id) == (201, saved.id)
                template = "{0.node} key {0.key}: saved as {1.id}, then {0.status} {0.id} at {0.end}"
                self.check_condition("idempotency", is_equal, template, publish, saved)
            elif publish.status == 201:
                saved = publish

    def check_lookups(self) -> None:
        for lookup in self.history.lookups:
            if lookup.status == 200:
                is_valid = lookup.id in self.messages and lookup.digest == self.messages[lookup.id].digest
            else:
                is_valid = lookup.status == 503 and self.history.has_lost_disk(lookup.node, 0, lookup.time)
            self.check_condition("lookups", is_valid, "wrong answer for a delivered message: {}", lookup)

    def check_cursors(self) -> None:
        generations: Counter[str] = Counter()
        for error in self.history.stream_errors:
            is_refused_cursor = (error.client, error.status) == ("cursor", 409)
            generations[error.node] += is_refused_cursor
            is_valid = is_refused_cursor and self.history.has_lost_disk(error.node, error.cursor_time, error.time)
            promise = "checkpoints" if error.client.startswith("checkpoint") else "cursors"
            self.check_condition(promise, is_valid, "no disk loss explains {}", error)
        for node, log in self.final_logs.items():
            followed = self.streams["cursor", node, generations[node]]
            for actual, expected in zip_longest(map(get_log_fields, followed), map(get_log_fields, log)):
                template = "{} streamed {}, but its final log has {}"
                self.check_condition("cursors", actual == expected, template, node, actual, expected)

    def check_streams(self) -> None:
        for (client, node, _), stream in self.streams.items():
            self.check_order(stream)
            if node:
                self.check_markers(stream)
                continue
            ids = {record.id for record in stream}
            for message_id in self.messages:
                self.check_condition("checkpoints", message_id in ids, "{} never received {}", client, message_id)

    def check_coverage(self) -> None:
        """A record without traffic must not pass."""
        statuses = Counter(publish.status for publish in self.history.publishes)
        reply_count = sum(bool(record.links) for record in self.messages.values())
        checkpoint_client_count = sum(not node for _, node, _ in self.streams)
        counts = {"saved": statuses[201], "replies": reply_count, "checkpoint clients": checkpoint_client_count}
        self.check_condition("coverage", all(counts.values()), "a count is zero in {}", counts)
        final_records = [record for log in self.final_logs.values() for record in log]
        # `duplicate_of` describes one node's log, so a client that fails over can receive two unmarked copies.
        unmarked_copies = Counter(
            (record.client, record.sender, record.key)
            for record in self.history.deliveries
            if record.client.startswith("checkpoint") and record.duplicate_of is None
        )
        self.verdict.measurements |= {
            "counts": {
                "nodes": len(self.history.nodes),
                "messages": len(self.messages),
                "replies": reply_count,
                "records": len(self.history.deliveries),
                "late": sum(record.late for record in final_records),
                "duplicate_of": sum(record.duplicate_of is not None for record in final_records),
                "unmarked_failover_copies": unmarked_copies.total() - len(unmarked_copies),
                "stream_errors": len(self.history.stream_errors),
            },
            "publish statuses (-1 not sent, 0 no response)": dict(sorted(statuses.items())),
        }


def check_history(history: History) -> Verdict:
    checker = Checker(history)
    checker.check_coverage()
    checker.check_authenticity()
    checker.check_consistency()
    checker.check_streams()
    checker.check_totality()
    for attempts in checker.attempts.values():
        checker.check_attempts(attempts)
    checker.check_lookups()
    checker.check_cursors()
    check_timing(history, checker.verdict, excluded=[])
    check_saturation(history, checker.verdict)
    return checker.verdict
