"""Indexes a history by message, update and stream, and derives what each node retained at each time."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from .history import Delivery, Gap, History, Publish

# A sender and an idempotency key. All copies of one update share them.
Update = tuple[str, str]
# The cursor client may read a gap this much later than another client observes its effect.
GAP_OBSERVATION_DELAY_SECONDS = 5


@dataclass
class Stream:
    """`covered_ids` has the ids of `records` and of the messages in its gaps."""

    entries: list[Delivery | Gap] = field(default_factory=list)
    records: list[Delivery] = field(default_factory=list)
    covered_ids: set[str] = field(default_factory=set)


class HistoryIndex:
    def __init__(self, history: History) -> None:
        self.history = history
        self.messages: dict[str, Delivery] = {}
        for record in history.list_deliveries():
            self.messages.setdefault(record.id, record)
        self.messages_by_sender: dict[str, list[Delivery]] = defaultdict(list)
        self.copies: dict[Update, list[Delivery]] = defaultdict(list)
        self.updates: dict[str, Update] = {}
        self.attempts: dict[Update, list[Publish]] = defaultdict(list)
        for publish in sorted(history.publishes, key=lambda publish: publish.start):
            self.attempts[publish.node, publish.key].append(publish)
            if publish.id:
                self.updates[publish.id] = (publish.node, publish.key)
        for record in self.messages.values():
            self.messages_by_sender[record.sender].append(record)
            self.copies[record.sender, record.key].append(record)
            self.updates[record.id] = (record.sender, record.key)
        # The key is (client, node, generation). A checkpoint client's stream spans nodes, so its node is empty.
        self.streams: dict[tuple[str, str, int], Stream] = defaultdict(Stream)
        for entry in history.entries:
            node = "" if entry.client.startswith("checkpoint") else entry.node
            stream = self.streams[entry.client, node, entry.generation]
            stream.entries.append(entry)
            stream.covered_ids.update(self.list_ids(entry))
            if isinstance(entry, Delivery):
                stream.records.append(entry)
        self.final_logs = {node: self.streams["final", node, 0] for node in history.nodes}
        # By node and id, the earliest time at which the node may have pruned the message or recorded a gap for it.
        self.removal_times: dict[str, dict[str, float]] = defaultdict(dict)
        # By id, each node that certainly retained the message, with the start and end of that interval.
        self.holders: dict[str, list[tuple[str, float, float]]] = defaultdict(list)
        for (client, node, generation), stream in self.streams.items():
            if client == "cursor":
                self.index_retention(node, stream, self.streams.get((client, node, generation - 1)))

    def list_ids(self, entry: Delivery | Gap) -> list[str]:
        if isinstance(entry, Delivery):
            return [entry.id]
        records = self.messages_by_sender[entry.sender]
        return [record.id for record in records if entry.first_seq <= record.seq <= entry.last_seq]

    def index_retention(self, node: str, stream: Stream, previous_stream: Stream | None) -> None:
        """A record was pruned between the last probe whose `oldest_cursor` precedes it and the next probe."""
        end_indexes = {entry.cursor: index + 1 for index, entry in enumerate(stream.entries)}
        prune_times: list[float] = []
        previous_time = 0.0
        for probe in self.history.probes:
            if probe.node == node and probe.oldest_cursor:
                prune_times += [previous_time] * (end_indexes.get(probe.oldest_cursor, 0) - len(prune_times))
                previous_time = probe.start
        prune_times += [math.inf] * (len(stream.entries) - len(prune_times))
        is_current = stream.covered_ids == self.final_logs[node].covered_ids
        stream_end = math.inf if is_current else stream.entries[-1].time
        removal_times = self.removal_times[node]
        for entry, removal_time in zip(stream.entries, prune_times, strict=True):
            if isinstance(entry, Delivery):
                self.holders[entry.id].append((node, entry.time, min(removal_time, stream_end)))
            elif entry.is_pruned_prefix:
                removal_time = previous_stream.entries[-1].time if previous_stream else 0
            else:
                removal_time = entry.time - GAP_OBSERVATION_DELAY_SECONDS
            if removal_time < math.inf:
                for message_id in self.list_ids(entry):
                    removal_times[message_id] = min(removal_time, removal_times.get(message_id, math.inf))

    def may_be_removed(self, node: str, message_id: str, time: float) -> bool:
        return self.removal_times[node].get(message_id, math.inf) <= time

    def may_key_be_expired(self, update: Update, time: float) -> bool:
        return any(self.may_be_removed(update[0], copy.id, time) for copy in self.copies[update])

    def was_retried_after_expiry(self, update: Update) -> bool:
        return any(self.may_key_be_expired(update, attempt.end) for attempt in self.attempts[update][1:])

    def was_unconfirmed_at_disk_loss(self, record: Delivery) -> bool:
        """Whether the sender lost its disk between the first attempt with this key and its first 201."""
        attempts = self.attempts[record.sender, record.key]
        end = min([attempt.start for attempt in attempts if attempt.status == 201] + [record.time])
        return bool(attempts) and self.history.has_lost_disk(record.sender, attempts[0].start, end)

    def resolve_links(self, links: list[str]) -> set[Update]:
        """A link to a queued or pending update may be signed with another id of that update."""
        return {self.updates.get(link, ("", link)) for link in links}
