"""Each test corrupts a valid history in one way and expects the checker to name the broken promise."""

import tempfile
import unittest
from dataclasses import replace
from pathlib import Path

from promise_check.checker import check_history
from promise_check.history import (
    NO_RESPONSE,
    NOT_SENT,
    Delivery,
    EventWriter,
    Fault,
    FinalRead,
    Gap,
    History,
    Lookup,
    OutboxRead,
    Probe,
    Publish,
    RecorderLoad,
    StreamError,
    load_history,
    parse_fault,
)

NODES = ["a", "b", "c", "d", "e"]
FIRST = Delivery("final", "a", 0, 100.5, "cursor-1", "first", "a", 10, None, [], "key-1", "digest-1", 1)
SECOND = replace(FIRST, time=110.5, cursor="cursor-2", id="second", seq=11, prev="first", key="key-2")
REPLY = replace(FIRST, time=120.5, cursor="cursor-3", id="reply", sender="b", links=["second"], key="key-3")
# A copy of SECOND that its sender signed after a disk loss, and SECOND as it is delivered after that copy.
COPY = replace(SECOND, cursor="cursor-4", id="copy", seq=99)
ALIAS = replace(SECOND, is_alias=True, duplicate_of="copy")
# The same with another update in place of the copy.
NEWER = replace(COPY, key="key-4")
LATE = replace(SECOND, late=True)


def create_publish(record: Delivery) -> Publish:
    content = (record.key, record.digest, record.size, record.links)
    return Publish(record.sender, *content, record.time - 0.5, record.time, 201, None, record.id, record.seq)


class CheckerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.set_log([FIRST, SECOND, REPLY])

    def set_log(self, log: list[Delivery]) -> None:
        streams = [(client, node) for client in ("cursor", "final") for node in NODES] + [("checkpoint-0", "a")]
        self.history = History(
            nodes=NODES,
            faults=[],
            publishes=[create_publish(record) for record in log],
            entries=[replace(record, client=client, node=node) for client, node in streams for record in log],
            final_reads=[FinalRead(node) for node in NODES],
        )

    def set_forked_log(self, late_record: Delivery) -> None:
        self.set_log([FIRST, COPY if late_record.duplicate_of else NEWER, late_record, REPLY])
        self.history.publishes[2] = replace(self.history.publishes[2], start=107, end=107, status=202)
        self.history.faults = [Fault("wipe", 108, 109, ("a",))]
        self.history.probes = [Probe("a", 108, 109, None)]

    def select_records(self, message_id: str, node: str = "", client: str = "") -> list[Delivery]:
        records = [record for record in self.history.list_deliveries() if record.id == message_id]
        return [record for record in records if node in ("", record.node) and client in ("", record.client)]

    def remove_records(self, message_id: str, node: str = "", client: str = "") -> None:
        for record in self.select_records(message_id, node, client):
            self.history.entries.remove(record)

    def delay_reply(self, node: str, seconds: float) -> None:
        for record in self.select_records("reply", node):
            record.time += seconds

    def assert_violations(self, *expected: str) -> None:
        verdict = check_history(self.history)
        self.assertEqual(set(verdict.violations), set(expected), verdict.format_text())

    def test_accepts_valid_history(self) -> None:
        self.assert_violations()

    def test_rejects_empty_history(self) -> None:
        self.set_log([])
        self.assert_violations("coverage")

    def test_rejects_altered_payload_or_links(self) -> None:
        for publish in (replace(create_publish(REPLY), digest="other"), replace(create_publish(REPLY), links=[])):
            self.history.publishes[2] = replace(publish, status=NO_RESPONSE)
            self.assert_violations("authenticity")

    def test_rejects_delivery_of_refused_request(self) -> None:
        for status in (429, NOT_SENT):
            self.history.publishes[2] = replace(create_publish(REPLY), status=status, has_retry_after=True)
            self.assert_violations("authenticity")

    def test_rejects_different_payloads_in_one_slot(self) -> None:
        self.select_records("second", "c")[0].digest = "other"
        self.assert_violations("consistency")

    def test_rejects_reused_seq_even_after_disk_loss(self) -> None:
        self.set_forked_log(LATE)
        self.history.publishes.append(replace(create_publish(FIRST), key="key-9", id="lost", status=202))
        self.assert_violations("consistency")

    def test_rejects_evidence(self) -> None:
        self.history.probes.append(Probe("a", 100, 100, "ready", 1))
        self.assert_violations("no_equivocation")

    def test_rejects_message_missing_at_one_node(self) -> None:
        self.history.publishes[2].status = NO_RESPONSE
        self.remove_records("reply", "c")
        self.assert_violations("totality")

    def test_rejects_unreadable_final_log(self) -> None:
        self.history.final_reads.pop()
        self.assert_violations("totality")

    def test_rejects_lost_saved_message_even_after_disk_loss(self) -> None:
        self.set_forked_log(LATE)
        self.history.publishes.append(replace(create_publish(FIRST), key="key-9", id="lost", seq=12))
        self.assert_violations("durability")

    def test_accepts_lost_pending_message_only_after_disk_loss(self) -> None:
        pending = replace(create_publish(FIRST), key="key-9", id="lost", seq=12, status=202)
        self.history.publishes.append(pending)
        self.assert_violations("pending_is_sent")
        self.set_forked_log(LATE)
        self.history.publishes.append(pending)
        self.assert_violations()

    def test_rejects_reply_before_its_link(self) -> None:
        self.set_log([FIRST, REPLY, SECOND])
        self.assert_violations("causal_order")

    def test_rejects_message_before_its_prev(self) -> None:
        self.set_log([SECOND, FIRST, REPLY])
        self.assert_violations("causal_order", "sender_order")

    def test_rejects_fork_without_disk_loss(self) -> None:
        self.set_log([FIRST, replace(SECOND, prev=None), REPLY])
        self.assert_violations("sender_order")

    def test_rejects_repeated_delivery(self) -> None:
        self.history.entries.append(replace(REPLY, client="checkpoint-0", node="d"))
        self.assert_violations("no_duplicates")

    def test_accepts_late_record_or_alias_only_after_disk_loss(self) -> None:
        for record, expected in ((LATE, "sender_order"), (ALIAS, "idempotency")):
            self.set_forked_log(record)
            self.assert_violations()
            self.history.faults = [Fault("power_loss", 108, 109, ("a",))]
            self.assert_violations(expected)

    def test_accepts_one_copy_per_roster_version(self) -> None:
        for seq, expected in ((1 << 50, []), (99, ["idempotency"])):
            self.set_log([FIRST, replace(COPY, seq=seq), ALIAS, REPLY])
            self.assert_violations(*expected)

    def test_rejects_copy_of_an_update_that_was_saved_under_the_old_roster(self) -> None:
        later = replace(SECOND, time=115.5, cursor="cursor-5", id="later", seq=12, prev="second", key="key-5")
        alias = replace(COPY, time=118.5, seq=1 << 50, prev="later", is_alias=True, duplicate_of="second")
        self.set_log([FIRST, SECOND, later, alias, REPLY])
        self.history.publishes = [publish for publish in self.history.publishes if publish.id != alias.id]
        self.assert_violations("idempotency")

    def test_key_rotation_permits_an_alias_but_no_late_record(self) -> None:
        for record, expected in ((LATE, ["sender_order"]), (ALIAS, [])):
            self.set_forked_log(record)
            self.history.faults = [Fault("rotate", 108, 109, ("a",))]
            self.assert_violations(*expected)

    def test_accepts_original_after_a_newer_copy_only_if_that_copy_repeats_an_older_update(self) -> None:
        third = replace(SECOND, time=111.5, cursor="cursor-5", id="third", seq=12, prev="second", key="key-5")
        newer = replace(COPY, time=111, cursor="cursor-6", id="newer", seq=100, prev="copy", key="key-6")
        for log, expected in (
            ([FIRST, COPY, ALIAS, third], []),
            ([FIRST, COPY, ALIAS, replace(third, late=True)], ["sender_order"]),
            ([FIRST, COPY, ALIAS, replace(third, prev="first")], ["sender_order"]),
            ([FIRST, COPY, ALIAS, newer, third], ["sender_order"]),
        ):
            self.set_log([*log, REPLY])
            self.history.faults = [Fault("rotate", 108, 109, ("a",))]
            self.history.probes = [Probe("a", 108, 109, None)]
            self.assert_violations(*expected)

    def test_rejects_late_message_that_was_saved_before_disk_loss(self) -> None:
        self.set_forked_log(LATE)
        self.history.publishes[2].status = 201
        self.assert_violations("sender_order")

    def test_rejects_missing_late_marker(self) -> None:
        self.set_forked_log(replace(LATE, late=False))
        self.assert_violations("sender_order")

    def test_rejects_second_copy_that_is_no_alias(self) -> None:
        self.set_forked_log(replace(ALIAS, is_alias=False, late=True))
        self.assert_violations("no_duplicates")

    def test_rejects_alias_of_another_update(self) -> None:
        self.set_forked_log(replace(ALIAS, duplicate_of="first"))
        self.assert_violations("aliases")

    def test_rejects_seq_order_that_differs_from_acceptance_order(self) -> None:
        self.history.publishes.append(replace(create_publish(SECOND), start=90, end=91, status=202, id="q", seq=None))
        self.assert_violations("sender_order")

    def test_rejects_lost_queued_update(self) -> None:
        self.history.publishes.append(replace(create_publish(FIRST), key="key-9", status=202, id="q", seq=None))
        self.assert_violations("outbox")

    def test_resolves_link_to_queued_update(self) -> None:
        self.history.publishes[1] = replace(create_publish(SECOND), status=202, id="q", seq=None)
        self.history.publishes[2].links = ["q"]
        self.assert_violations()

    def test_outbox_must_lead_to_the_delivered_copy(self) -> None:
        self.history.outbox_reads = [OutboxRead("a", 130, "key-2", "saved", None, "second")]
        self.assert_violations()
        for result in (
            ("saved", None, "first"),
            ("pending", None, "second"),
            ("failed", "unknown_link", "q"),
            (None, "unknown_message", None),
        ):
            self.history.outbox_reads = [OutboxRead("a", 130, "key-2", *result)]
            self.assert_violations("outbox")

    def test_rejects_forged_field(self) -> None:
        self.select_records("second", "c")[0].forged_fields = ["signature"]
        self.assert_violations("authenticity")

    def test_rejects_outdated_roster(self) -> None:
        self.history.probes = [Probe("a", 130, 130, "ready", roster_version=2), Probe("b", 130, 130, "ready")]
        self.assert_violations("rosters")

    def prune_log(self, node: str, time: float) -> None:
        """Prunes FIRST and SECOND at `node`."""
        self.history.pruning_nodes.append(node)
        self.history.probes += [
            Probe(node, time - 0.1, time - 0.1, "ready", oldest_cursor="cursor-0"),
            Probe(node, time, time, "ready", oldest_cursor=SECOND.cursor),
        ]
        for message_id in ("first", "second"):
            self.remove_records(message_id, node, "final")
        self.history.entries.insert(0, Gap("final", node, 0, 200, SECOND.cursor, "a", 10, 11, is_pruned_prefix=True))

    def set_reply_links(self, node: str, links: list[str], unverified_links: list[str]) -> None:
        for record in self.select_records("reply", node):
            record.links, record.unverified_links = links, unverified_links

    def test_pruned_link_may_be_unverified_but_not_lost(self) -> None:
        self.set_reply_links("c", [], ["second"])
        self.assert_violations("links")
        self.prune_log("c", 115)
        self.assert_violations()
        self.set_reply_links("c", [], [])
        self.assert_violations("consistency")

    def test_rejects_pruning_below_the_retention_limit(self) -> None:
        self.prune_log("c", 115)
        self.history.pruning_nodes.clear()
        self.assert_violations("retention")

    def test_accepts_404_and_410_only_after_pruning(self) -> None:
        self.prune_log("c", 115)
        for time, expected in ((116, []), (114, ["lookups"])):
            self.history.lookups = [Lookup("c", time, "second", 404, None)]
            self.assert_violations(*expected)
        # The client has seen every pruned message.
        self.history.stream_errors = [StreamError("checkpoint-0", "c", 116, 0, 410, "pruned")]
        self.assert_violations("lookups", "checkpoints")

    def test_queued_update_and_its_reply_may_fail_only_for_a_pruned_link(self) -> None:
        queued = replace(create_publish(REPLY), node="c", key="key-8", status=202, id="q", seq=None)
        refused = replace(queued, key="key-9", status=422, code="unknown_link", id=None, links=["q"], pending_link="q")
        self.history.publishes += [queued, refused]
        self.assert_violations("outbox", "responses")
        self.prune_log("c", 115)
        self.assert_violations()

    def set_gap(self) -> None:
        """Node c reports a gap for SECOND, which only node d retains."""
        for node in "abe":
            self.prune_log(node, 115)
        for record in self.select_records("second", "c"):
            gap = Gap(record.client, "c", 0, 120, record.cursor, "a", 11, 11)
            self.history.entries[self.history.entries.index(record)] = gap
        self.set_reply_links("c", [], ["second"])

    def test_rejects_gap_that_a_reachable_peer_could_fill(self) -> None:
        self.set_gap()
        self.assert_violations("gaps")
        self.history.faults = [Fault("pause", 117, 120, ("d",))]
        self.assert_violations()
        self.history.faults = []
        self.prune_log("d", 115)
        self.assert_violations()

    def test_wait_for_a_gap_may_delay_only_its_descendants(self) -> None:
        for links, expected in ((["second"], []), ([], ["totality_time", "latency"])):
            self.set_log([FIRST, replace(SECOND, links=["first"]), replace(REPLY, time=111, links=links)])
            self.set_gap()
            self.prune_log("d", 115)
            self.set_reply_links("c", [], links)
            self.delay_reply("c", 9.5)
            self.assert_violations(*expected)

    def test_rejects_checked_link_into_a_gap(self) -> None:
        self.set_gap()
        self.prune_log("d", 115)
        self.set_reply_links("c", ["second"], [])
        self.assert_violations("links")

    def test_rejects_false_markers(self) -> None:
        self.set_log([FIRST, replace(SECOND, late=True, duplicate_of="first"), REPLY])
        self.assert_violations("sender_order", "idempotency")

    def test_rejects_pending_after_saved(self) -> None:
        self.history.publishes.append(replace(create_publish(FIRST), start=130, end=131, status=202))
        self.assert_violations("idempotency")

    def test_rejects_wrong_responses(self) -> None:
        publish = create_publish(FIRST)
        for wrong in (
            replace(publish, status=422, code="unknown_link"),
            replace(publish, status=422, code="key_reused"),
            replace(publish, status=503, code="recovering"),
            replace(publish, reuses_key=True),
            replace(publish, key="key-9"),
        ):
            self.history.publishes[3:] = [wrong]
            self.assert_violations("responses")

    def add_unverifiable_retry(self) -> Publish:
        """The first attempt is at 120 and cites an id that node b issued at 115. The retry is at 130."""
        cited = replace(create_publish(REPLY), key="key-8", start=115, end=115, status=202, id="earlier", seq=5)
        first = replace(create_publish(REPLY), key="key-9", links=["earlier"], status=NO_RESPONSE, id=None, seq=None)
        retry = replace(first, start=130, end=130, status=500, code="unverifiable_retry")
        self.history.publishes += [cited, first, retry]
        return retry

    def list_violations_after_fault(self, kind: str, time: float, node: str) -> set[str]:
        self.history.faults = [Fault(kind, time, time + 1, (node,))]
        return set(check_history(self.history).violations)

    def test_accepts_unverifiable_retry_only_after_disk_loss_since_the_cited_id(self) -> None:
        retry = self.add_unverifiable_retry()
        self.history.outbox_reads = [OutboxRead("b", 130, "key-9", "failed", "unverifiable_retry", "q")]
        promises = {"responses", "outbox"}
        for kind in ("wipe", "restore"):
            self.assertFalse(promises & self.list_violations_after_fault(kind, 125, "b"))
        # Another fault, another node, and a loss before the cited id, before the first attempt, and after the retry.
        faults = [("kill", 125, "b"), ("wipe", 125, "a"), ("wipe", 112, "b"), ("wipe", 117, "b"), ("wipe", 131, "b")]
        for fault in faults:
            self.assertLessEqual(promises, self.list_violations_after_fault(*fault), fault)
        self.history.publishes.append(replace(self.history.publishes[3], start=127, end=127, id="later", seq=6))
        for wrong in (
            replace(retry, links=[]),
            replace(retry, links=["later"]),
            replace(retry, code="outcome_unknown"),
        ):
            self.history.publishes[5] = wrong
            self.assertIn("responses", self.list_violations_after_fault("wipe", 125, "b"), wrong)

    def test_rejects_delivery_of_unverifiable_retry(self) -> None:
        self.history.publishes[2] = replace(create_publish(REPLY), status=500, code="unverifiable_retry")
        self.assert_violations("authenticity", "responses")

    def test_rejects_wrong_lookups(self) -> None:
        for status, digest in ((404, None), (202, None), (503, None), (200, "other")):
            self.history.lookups = [Lookup("a", 130, "first", status, digest)]
            self.assert_violations("lookups")

    def test_rejects_silent_gap_in_cursor_stream(self) -> None:
        self.remove_records("reply", "c", "cursor")
        self.assert_violations("cursors")

    def test_rejects_delivery_that_was_shown_and_then_written_again(self) -> None:
        self.select_records("reply", "c", "final")[0].delivered_at = "later"
        self.assert_violations("cursors")

    def test_accepts_refused_cursor_only_after_disk_loss_at_that_node(self) -> None:
        self.set_forked_log(LATE)
        for node, expected in (("a", []), ("b", ["cursors"])):
            self.history.stream_errors.append(StreamError("cursor", node, 109.5, 100, 409, "unknown_history"))
            for record in self.history.list_deliveries():
                record.generation += (record.client, record.node) == ("cursor", node)
            self.assert_violations(*expected)

    def test_rejects_silent_gap_in_checkpoint_stream(self) -> None:
        self.remove_records("reply", client="checkpoint-0")
        self.assert_violations("checkpoints")

    def test_measures_totality_limit_from_end_of_outage(self) -> None:
        self.delay_reply("c", 20)
        self.assert_violations("totality_time", "latency")
        self.history.faults = [Fault("partition", 119, 136, ("c",))]
        self.assert_violations()
        self.history.faults = [Fault("partition", 119, 135, ("c",))]
        self.assert_violations("totality_time")

    def test_accepts_stall_only_without_quorum(self) -> None:
        self.delay_reply("", 20)
        self.history.faults = [Fault("pause", 119, 140, ("d",))]
        self.assert_violations("progress_time", "latency")
        self.history.faults = [Fault("pause", 119, 140, ("d", "e"))]
        self.assert_violations()

    def test_rejects_slow_recovery(self) -> None:
        self.history.probes = [Probe("a", second, second + 0.1, "recovering") for second in range(100, 106)]
        self.assert_violations("recovery_time")

    def test_rejects_outage_without_fault(self) -> None:
        self.history.probes = [Probe("a", 105, 106, None)]
        self.assert_violations("availability")

    def test_rejects_fault_without_outage(self) -> None:
        self.history.faults = [Fault("power_loss", 105, 105, ("a",))]
        self.assert_violations("coverage")

    def set_recorder_load(self, nodes: str, running_time: float, waiting_time: float) -> None:
        """Records one second of load for each element of `nodes`, consecutively."""
        self.history.recorder_loads = [
            RecorderLoad(node, start, start + 1, running_time, waiting_time) for start, node in enumerate(nodes, 120)
        ]

    def test_saturated_recorder_never_passes_and_excuses_only_time_limits(self) -> None:
        self.set_recorder_load("aaaaaa", 0.1, 4)
        self.assertEqual(check_history(self.history).get_exit_status(), 2)
        self.delay_reply("c", 20)
        self.assert_violations("totality_time", "latency")
        self.assertEqual(check_history(self.history).get_exit_status(), 2)
        self.remove_records("reply", "d")
        self.assertEqual(check_history(self.history).get_exit_status(), 1)

    def test_only_continuous_saturation_of_one_process_invalidates_a_failure(self) -> None:
        self.assertEqual(check_history(self.history).get_exit_status(), 0)
        self.delay_reply("c", 20)
        for nodes, running_time, expected in (("aaaaaa", 1, 2), ("aaaaaa", 0.8, 1), ("aaaaabaaaaa", 1, 1)):
            self.set_recorder_load(nodes, running_time, 0)
            self.assertEqual(check_history(self.history).get_exit_status(), expected)

    def test_saturation_excuses_no_delay_outside_its_interval(self) -> None:
        self.delay_reply("c", 20)
        # The reply is missing from 120.5 to 140.5. In the second case the late burst itself saturates the recorder.
        for start, end, expected in ((100, 110, 1), (140, 150, 1), (127, 141, 1), (122, 141, 2)):
            with self.subTest(start=start):
                self.history.recorder_loads = [RecorderLoad("c", start, end, 20, 0), RecorderLoad("c", end, 200, 0, 0)]
                self.assertEqual(check_history(self.history).get_exit_status(), expected)

    def test_saturation_excuses_no_outage_outside_its_interval(self) -> None:
        self.history.recorder_loads = [RecorderLoad("a", 100, 110, 10, 0), RecorderLoad("a", 110, 200, 0, 0)]
        for start, expected in ((150, 1), (104, 2)):
            self.history.probes = [Probe("a", start, start + 5, None)]
            self.assertEqual(check_history(self.history).get_exit_status(), expected)

    def test_loads_record_and_resolves_fault_hosts(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (directory / "nodes.json").write_text(
            '[{"name": "a", "host": "east", "peer_port": 1, "api_port": 2, "mtu": 1280, "listen_address": ""}]'
        )
        writer = EventWriter(directory / "a.jsonl")
        writer.write_event(REPLY)
        writer.file.close()
        history = load_history(directory, [parse_fault("power_loss:1:2.5:east")])
        self.assertEqual((history.entries, history.faults), ([REPLY], [Fault("power_loss", 1, 2.5, ("a",))]))
        for line in ("kill:1:2:west", "kill:2:1:east", "fire:1:2:east", "kill:1:east"):
            with self.assertRaises(ValueError):
                load_history(directory, [parse_fault(line)])
