"""Checks what subscribers received: order, copies, gaps, cursors and checkpoints."""

from collections import Counter, defaultdict
from itertools import zip_longest

from .history import ROSTER_VERSION_SHIFT, Delivery, Gap, StreamError
from .index import HistoryIndex, Stream, Update
from .timing import GAP_TIMEOUT_SECONDS, TOTALITY_LIMIT_SECONDS
from .verdict import Verdict


def get_log_fields(record: Delivery) -> tuple[object, ...]:
    return (record.cursor, record.id, record.delivered_at, record.late, record.duplicate_of, record.unverified_links)


class UpdateRanks:
    """Ranks each update of one sender by the lowest `seq` of its copies so far in one log.

    A node may deliver originals and their copies alternately, so `seq` alone does not show the order of the updates.
    """

    def __init__(self) -> None:
        self.ranks: dict[tuple[str, str], int] = {}
        self.max_rank = 0

    def get_rank(self, record: Delivery) -> int:
        return self.ranks.get((record.key, record.digest), record.seq)

    def add_rank(self, content: tuple[str, str], seq: int, is_new_update: bool) -> None:
        if is_new_update or content not in self.ranks:
            self.ranks[content], self.max_rank = seq, max(self.max_rank, seq)
        elif seq < self.ranks[content]:
            self.ranks[content] = seq
            self.max_rank = max(self.ranks.values())

    def add_record(self, record: Delivery, is_new_update: bool) -> None:
        self.add_rank((record.key, record.digest), record.seq, is_new_update)


class StreamChecker:
    def __init__(self, index: HistoryIndex, verdict: Verdict) -> None:
        self.index = index
        self.history = index.history
        self.check_condition = verdict.check_condition

    def check_causal_order(self, stream: Stream, is_node_log: bool) -> None:
        """A gap may stand for a `prev` or an unverified link, but never for an id under `links` of the same node."""
        covered_ids: set[str | None] = {None}
        skipped_ids: set[str] = set()
        for entry in stream.entries:
            if isinstance(entry, Delivery):
                self.check_condition("no_duplicates", entry.id not in covered_ids, "repeated {}", entry)
                has_parents = covered_ids.issuperset([entry.prev, *entry.links, *entry.unverified_links])
                self.check_condition("causal_order", has_parents, "prev or a link does not precede {}", entry)
                is_valid = skipped_ids.isdisjoint(entry.links)
                self.check_condition("links", is_valid, "`links` has an id in a gap: {}", entry)
                for link in [] if entry.is_alias else entry.unverified_links:
                    is_valid = self.index.may_be_removed(entry.node, link, entry.time)
                    self.check_condition("links", is_valid, "retained link {} is unverified in {}", link, entry)
            elif is_node_log and not entry.is_pruned_prefix:
                skipped_ids.update(self.index.list_ids(entry))
            covered_ids.update(self.index.list_ids(entry))

    def check_seq_order(self, log: Stream) -> None:
        """`late` must be exact, and only a disk loss before confirmation permits it."""
        ranks: dict[str, UpdateRanks] = defaultdict(UpdateRanks)
        for entry in log.entries:
            sender_ranks = ranks[entry.sender]
            if isinstance(entry, Gap):
                skipped = [self.index.messages[message_id] for message_id in self.index.list_ids(entry)]
                for record in skipped:
                    sender_ranks.add_record(record, is_new_update=False)
                if all(record.seq != entry.last_seq for record in skipped):
                    sender_ranks.add_rank(("", str(entry.last_seq)), entry.last_seq, is_new_update=True)
                continue
            if not entry.is_alias:
                is_late = entry.seq < sender_ranks.max_rank
                is_valid = entry.late == is_late and (not is_late or self.index.was_unconfirmed_at_disk_loss(entry))
                self.check_condition("sender_order", is_valid, "late={0.late}, reordered={1}: {0}", entry, is_late)
                if not is_late:
                    prev = self.index.messages.get(entry.prev or "")
                    is_valid = (sender_ranks.get_rank(prev) if prev else 0) == sender_ranks.max_rank
                    is_valid = is_valid or self.history.has_lost_disk(entry.sender, 0, entry.time)
                    self.check_condition("sender_order", is_valid, "fork without a disk loss at {}", entry)
            sender_ranks.add_record(entry, is_new_update=not entry.is_alias)

    def check_acceptance_order(self, stream: Stream) -> None:
        """An update that was accepted before another was first sent must arrive first, whatever their `seq` values."""
        max_request_times: dict[str, float] = defaultdict(float)
        for record in stream.records:
            update = (record.sender, record.key)
            attempts = self.index.attempts[update]
            receipt = next((attempt for attempt in attempts if attempt.status in (201, 202)), None)
            if record.is_alias or receipt is None:
                continue
            is_valid = (
                max_request_times[record.sender] <= receipt.end
                or self.index.was_unconfirmed_at_disk_loss(record)
                or self.index.was_retried_after_expiry(update)
            )
            self.check_condition("sender_order", is_valid, "an update that was accepted later precedes {}", record)
            max_request_times[record.sender] = max(max_request_times[record.sender], attempts[0].start)

    def check_alias(self, alias: Delivery, earlier_ids: set[str]) -> None:
        update = (alias.sender, alias.key)
        is_valid = alias.duplicate_of in earlier_ids and self.index.messages[alias.duplicate_of].digest == alias.digest
        self.check_condition("aliases", is_valid, "duplicate_of is no earlier copy of {}", alias)
        copies = [copy for copy in self.index.copies[update] if copy.digest == alias.digest]
        has_cause = (
            self.index.was_unconfirmed_at_disk_loss(alias)
            or self.index.was_retried_after_expiry(update)
            or self.may_be_pending_at_roster_change(update, [copy.seq >> ROSTER_VERSION_SHIFT for copy in copies])
            or any(self.history.has_fault(("rotate", "revoke"), node, 0, alias.time) for node in self.history.nodes)
        )
        self.check_condition("idempotency", has_cause, "signed twice without a cause: {}", alias)

    def may_be_pending_at_roster_change(self, update: Update, versions: list[int]) -> bool:
        """Every roster change makes a sender sign its pending updates again, once. `versions` are those of the copies."""
        first_attempts = [attempts[0] for (sender, _), attempts in self.index.attempts.items() if sender == update[0]]
        old_starts = [
            first.start for first in first_attempts if first.seq and first.seq >> ROSTER_VERSION_SHIFT < max(versions)
        ]
        last_old_start = max(old_starts, default=0)
        was_saved = any(
            attempt.status == 201 and attempt.end < last_old_start for attempt in self.index.attempts[update]
        )
        return len(set(versions)) == len(versions) and not was_saved

    def check_repeated_key(self, record: Delivery, earlier_ids: set[str]) -> None:
        """An update may arrive twice only if both its sender and this node no longer had the first copy."""
        has_expired = self.index.was_retried_after_expiry((record.sender, record.key))
        equal_ids = [other for other in earlier_ids - {record.id} if self.index.messages[other].digest == record.digest]
        if equal_ids:
            is_valid = (has_expired or self.index.was_unconfirmed_at_disk_loss(record)) and any(
                self.index.may_be_removed(record.node, other, record.time) for other in equal_ids
            )
            self.check_condition("no_duplicates", is_valid, "repeat of {}: {}", equal_ids, record)
        elif record.id not in earlier_ids:
            self.check_condition("idempotency", has_expired, "other content for the key of {}: {}", earlier_ids, record)

    def check_copies(self, stream: Stream) -> None:
        copy_ids: dict[Update, set[str]] = defaultdict(set)
        for entry in stream.entries:
            if isinstance(entry, Gap):
                for message_id in self.index.list_ids(entry) if entry.is_pruned_prefix else []:
                    copy_ids[self.index.updates[message_id]].add(message_id)
                continue
            earlier_ids = copy_ids[entry.sender, entry.key]
            if entry.is_alias:
                self.check_alias(entry, earlier_ids)
            elif earlier_ids:
                self.check_repeated_key(entry, earlier_ids)
            else:
                self.check_condition("idempotency", entry.duplicate_of is None, "no earlier copy of {}", entry)
            earlier_ids.add(entry.id)

    def check_gap(self, gap: Gap) -> None:
        ids = self.index.list_ids(gap)
        if gap.is_pruned_prefix:
            self.check_condition("retention", gap.node in self.history.pruning_nodes, "pruned too early: {}", gap)
        elif gap.client.startswith("checkpoint"):
            is_valid = all(self.index.may_be_removed(gap.node, message_id, gap.time) for message_id in ids)
            self.check_condition("checkpoints", is_valid, "the node retains a message in {}", gap)
        elif gap.client == "cursor":
            peers = {
                peer
                for message_id in ids
                for peer, start, end in self.index.holders[message_id]
                if peer != gap.node and start + TOTALITY_LIMIT_SECONDS <= gap.time <= end
            }
            reachable = [
                peer for peer in peers if self.history.was_healthy(peer, gap.time - GAP_TIMEOUT_SECONDS, gap.time)
            ]
            self.check_condition("gaps", not reachable, "{} could fill {}", sorted(reachable), gap)

    def is_valid_error(self, error: StreamError) -> bool:
        if error.code == "shutting_down":
            return self.history.has_fault(("stop", "rotate", "revoke"), error.node, error.time, error.time)
        if error.code == "pruned" and error.client.startswith("checkpoint"):
            entries = [entry for entry in self.index.streams[error.client, "", 0].entries if entry.time <= error.time]
            seen_ids = {message_id for entry in entries for message_id in self.index.list_ids(entry)}
            unseen_ids = self.index.removal_times[error.node].keys() - seen_ids
            return any(self.index.may_be_removed(error.node, message_id, error.time) for message_id in unseen_ids)
        if error.code == "pruned":
            return error.node in self.history.pruning_nodes
        is_unknown_cursor = (error.client, error.status) == ("cursor", 409)
        return is_unknown_cursor and self.history.has_lost_disk(error.node, error.cursor_time, error.time)

    def check_cursors(self) -> None:
        generations: Counter[str] = Counter()
        for error in self.history.stream_errors:
            generations[error.node] += error.client == "cursor" and error.status in (409, 410)
            promise = "checkpoints" if error.client.startswith("checkpoint") else "cursors"
            self.check_condition(promise, self.is_valid_error(error), "no fault or pruning explains {}", error)
        for node, log in self.index.final_logs.items():
            followed = self.index.streams["cursor", node, generations[node]]
            difference = followed.covered_ids ^ log.covered_ids
            template = "the stream and the final log of {} differ in {} ids"
            self.check_condition("cursors", not difference, template, node, len(difference))
            removed_ids = log.covered_ids - {record.id for record in log.records}
            retained = [record for record in followed.records if record.id not in removed_ids]
            for actual, expected in zip_longest(map(get_log_fields, retained), map(get_log_fields, log.records)):
                template = "{} streamed {}, but its final log has {}"
                self.check_condition("cursors", actual == expected, template, node, actual, expected)

    def check_streams(self) -> None:
        for (client, node, _), stream in self.index.streams.items():
            self.check_causal_order(stream, is_node_log=bool(node))
            self.check_acceptance_order(stream)
            self.check_copies(stream)
            if node:
                self.check_seq_order(stream)
                continue
            for message_id in self.index.messages:
                is_covered = message_id in stream.covered_ids
                self.check_condition("checkpoints", is_covered, "{} never received {}", client, message_id)
        for gap in self.history.list_gaps():
            self.check_gap(gap)
        self.check_cursors()
