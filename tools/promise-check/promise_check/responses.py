"""Checks the responses to publishes, lookups and outbox reads against what was delivered."""

import math

from .history import NO_RESPONSE, NOT_SENT, OutboxRead, Publish
from .index import HistoryIndex
from .verdict import Verdict


class ResponseChecker:
    def __init__(self, index: HistoryIndex, verdict: Verdict) -> None:
        self.index = index
        self.history = index.history
        self.check_condition = verdict.check_condition

    def may_lack_link(self, publish: Publish, time: float) -> bool:
        """Whether the node may have removed a link's target by `time`, or an unconfirmed one was lost or failed."""
        for update in self.index.resolve_links(publish.links):
            if any(self.index.may_be_removed(publish.node, copy.id, time) for copy in self.index.copies[update]):
                return True
        attempts = self.index.attempts.get(self.index.updates.get(publish.pending_link or "", ("", "")), [])
        if attempts and self.history.has_lost_disk(publish.node, attempts[0].start, time):
            return True
        is_unsent = bool(attempts) and attempts[-1].seq is None and not self.index.copies[publish.node, attempts[0].key]
        return is_unsent and self.may_lack_link(attempts[-1], time)

    def may_be_unverifiable(self, publish: Publish, time: float) -> bool:
        """Whether the node lost its disk by `time`, after the first attempt with this key and after a cited id existed."""
        first_start = self.index.attempts[publish.node, publish.key][0].start
        for link in publish.links:
            attempts = self.index.attempts.get(self.index.updates.get(link, ("", "")), [])
            # No receipt has the id of a copy that its sender has signed by itself.
            issuing_attempts = [attempt for attempt in attempts if attempt.id == link] or attempts
            if attempts and self.history.has_lost_disk(publish.node, max(first_start, issuing_attempts[0].start), time):
                return True
        return False

    def is_valid_status(self, publish: Publish) -> bool:
        def has_fault(*kinds: str) -> bool:
            return self.history.has_fault(kinds, publish.node, publish.start, publish.end)

        match publish.status, publish.code:
            case (429, _) | (503, "recovering"):
                return publish.has_retry_after
            case 503, "shutting_down":
                return publish.has_retry_after and has_fault("stop", "rotate", "revoke")
            case 403, "revoked":
                return has_fault("rotate", "revoke")
            case 422, "unknown_link":
                return self.may_lack_link(publish, publish.end)
            case 422, "key_reused":
                # An expired key belongs to the first content that is sent with it again.
                return publish.reuses_key or any(
                    attempt.reuses_key and attempt.status in (201, 202) and attempt.start < publish.end
                    for attempt in self.index.attempts[publish.node, publish.key]
                )
            case 500, "unverifiable_retry":
                return self.may_be_unverifiable(publish, publish.end)
            case 201 | 202, _:
                return not publish.reuses_key or self.index.may_key_be_expired((publish.node, publish.key), publish.end)
        return publish.status in (NOT_SENT, NO_RESPONSE)

    def check_receipt(self, publish: Publish) -> None:
        """A saved id must be delivered everywhere. A pending or queued update may be delivered under another id."""
        copy_ids = [copy.id for copy in self.index.copies[publish.node, publish.key] if copy.digest == publish.digest]
        ids = [publish.id] if publish.status == 201 else [publish.id, *copy_ids]
        missing_count = sum(log.covered_ids.isdisjoint(ids) for log in self.index.final_logs.values())
        if publish.status == 201:
            self.check_condition("durability", missing_count == 0, "{} final logs lack {}", missing_count, publish)
        elif not self.history.has_lost_disk(publish.node, publish.start, math.inf):
            is_queued = publish.seq is None
            is_valid = missing_count == 0 or (is_queued and self.may_lack_link(publish, self.history.get_end_time()))
            promise = "outbox" if is_queued else "pending_is_sent"
            self.check_condition(promise, is_valid, "{} final logs lack {}", missing_count, publish)
        if record := self.index.messages.get(publish.id or ""):
            expected = (publish.node, publish.seq, publish.key, publish.digest)
            is_equal = (record.sender, record.seq, record.key, record.digest) == expected
            self.check_condition("responses", is_equal, "the receipt names another message: {}", publish)

    def check_attempts(self, attempts: list[Publish]) -> None:
        saved: Publish | None = None
        for publish in attempts:
            template = "unexpected {0.status} {0.code}: {0}"
            self.check_condition("responses", self.is_valid_status(publish), template, publish)
            if publish.status not in (201, 202):
                continue
            self.check_receipt(publish)
            if saved and saved.end <= publish.start:
                # A recovering node queues an update without looking up its key.
                is_valid = (
                    (publish.status, publish.id) == (201, saved.id)
                    or publish.seq is None
                    or self.index.may_key_be_expired((publish.node, publish.key), publish.end)
                )
                template = "{0.node} key {0.key}: saved as {1.id}, then {0.status} {0.id} at {0.end}"
                self.check_condition("idempotency", is_valid, template, publish, saved)
            elif publish.status == 201:
                saved = publish

    def is_valid_outbox_read(self, read: OutboxRead) -> bool:
        update = (read.node, read.key)
        attempts = self.index.attempts[update]
        match read.state, read.code:
            case "saved", None:
                return any(copy.id == read.id for copy in self.index.copies[update])
            case "failed", "unknown_link":
                return self.may_lack_link(attempts[0], read.time)
            case "failed", "unverifiable_retry":
                return self.may_be_unverifiable(attempts[-1], read.time)
            case None, "unknown_message":
                # A retry replaces a failed update, also if the node refuses that retry.
                return (
                    self.index.may_key_be_expired(update, read.time)
                    or self.history.has_lost_disk(read.node, attempts[0].start, read.time)
                    or attempts[-1].code == "unknown_link"
                )
        return False

    def check_responses(self) -> None:
        for attempts in self.index.attempts.values():
            self.check_attempts(attempts)
        for read in self.history.outbox_reads:
            self.check_condition("outbox", self.is_valid_outbox_read(read), "wrong final state: {}", read)
        for lookup in self.history.lookups:
            if lookup.status == 200:
                is_valid = lookup.id in self.index.messages and lookup.digest == self.index.messages[lookup.id].digest
            elif self.index.may_be_removed(lookup.node, lookup.id, lookup.time):
                is_valid = lookup.status in (404, 503)
            else:
                is_valid = lookup.status == 503 and self.history.has_lost_disk(lookup.node, 0, lookup.time)
            self.check_condition("lookups", is_valid, "wrong answer for a delivered message: {}", lookup)
