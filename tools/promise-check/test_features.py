"""Each feature rule accepts a correct record, and reports that record after one alteration."""

import gzip
import itertools
import unittest
from typing import Any

from promise_check.features.history import History, Observation, Roster, Update
from promise_check.features.rules import judge_features, list_findings
from promise_check.federation import Node
from promise_check.readers import list_false_fields
from promise_check.record import parse_fault
from promise_check.updates import AREAS, Attributes, clamp_size, derive_attributes, encode_attributes, generate_payload

# The first `origin_seq` of an incarnation of originals.
FIRST_SEQ = 1 << 50 | 1 << 18
# Id, sender and attributes. Update `index` is requested at `index` seconds, and delivered half a second later.
UPDATES: list[tuple[str, int, Attributes]] = [
    ("closed", 0, {"subject": "road/1", "bbox": AREAS[0]}),
    ("shelter", 0, {"subject": "shelter/1", "expires": 50_000_000, "bbox": AREAS[2]}),
    ("reply", 1, {"subject": "road/1", "priority": "important"}),
    ("open", 0, {"subject": "road/1", "priority": "urgent"}),
    ("cancel", 1, {"subject": "road/1", "cancel": True}),
    ("last", 0, {"priority": "urgent"}),
]
IDS = [update_id for update_id, _, _ in UPDATES]


class RuleTest(unittest.TestCase):
    """Both nodes deliver UPDATES in order. A cursor is the node's index and the record's id."""

    def setUp(self) -> None:
        nodes = [Node(index, f"member-{index}", f"host-{index}", 0, 0, 0, "") for index in range(2)]
        self.history = History(nodes, [], [Roster(0, {0, 1}, set())])
        for index, (update_id, sender, attributes) in enumerate(UPDATES):
            links = ["closed"] if update_id == "reply" else []
            self.history.updates[update_id] = Update(
                update_id, sender, nodes[sender].name, FIRST_SEQ + index, update_id, index, links, attributes
            )
            self.history.exchanges[update_id] = [{"start": index, "end": index + 0.1, "response": {"queued": ""}}]
        for node in range(2):
            self.write_log(node, IDS)

    def write_log(self, node: int, ids: list[str]) -> None:
        """Replaces the node's log. An update that `ids` lacks becomes a gap."""
        self.history.logs[node].clear()
        self.history.add_observation("open_log", {"node": node, "time": 0, "pruned": []})
        for index, update in enumerate(self.history.updates.values()):
            fields: Observation = {"node": node, "cursor": f"{node}/{update.id}", "time": index + 0.6}
            gap = {"gap": [update.sender, update.origin_seq, update.origin_seq]}
            record = {"id": update.id, "delivered_at": index + 0.5}
            self.history.add_observation("log_line", fields | (record if update.id in ids else gap))

    def assert_rules(self, expected: list[str], kind: str = "", fields: Observation | None = None) -> None:
        self.history.observations.clear()
        if fields is not None:
            self.history.add_observation(kind, fields)
        self.assertEqual(sorted({finding.rule for finding in list_findings(self.history)}), expected, fields)

    def test_page_is_the_matching_part_of_the_log(self) -> None:
        page = {"node": 0, "time": 9, "after": "0/closed", "before": "0/last", "last": 0}
        cases: list[tuple[dict[str, list[str]], list[str]]] = [
            ({}, IDS[1:5]),
            ({"subject": ["road/*"], "sender": ["member-0"]}, ["open"]),
            ({"min_priority": ["important"]}, ["reply", "open"]),
            ({"near": ["-33.5,150.5,10000"]}, IDS[2:5]),
            ({"content_type": ["OPEN", "shel*"]}, ["shelter", "open"]),
            ({"since": ["1970-01-01T00:00:00.000002Z"], "until": ["1970-01-01T00:00:00.000004Z"]}, IDS[2:4]),
        ]
        for record_filter, lines in cases:
            self.assert_rules([], "page", page | {"filter": record_filter, "lines": lines})
            for altered in (lines[1:], [*lines, "last"], lines * 2):
                self.assert_rules(["filters"], "page", page | {"filter": record_filter, "lines": altered})
        self.assert_rules([], "page", page | {"filter": {}, "last": 1, "lines": ["cancel"]})
        self.assert_rules(["filters"], "page", page | {"filter": {}, "last": 1, "lines": ["shelter"]})
        self.write_log(0, ["closed", "last"])
        gaps = [[1, FIRST_SEQ + index, FIRST_SEQ + index] for index in (2, 4)]
        self.assert_rules([], "page", page | {"filter": {"sender": ["member-1"]}, "lines": gaps})
        self.assert_rules(["filters"], "page", page | {"filter": {"sender": ["member-1"]}, "lines": []})

    def assert_state(self, expected: list[str], ids: list[str], time: float = 6, **fields: Any) -> None:
        answer = {"source": "state", "node": 0, "filter": {}, "start": time, "end": time + 1, "ids": ids}
        self.assert_rules(expected, "state", answer | fields)

    def test_state_is_exactly_that_at_its_cursor(self) -> None:
        self.assert_state([], ["closed", "shelter", "reply"], next_cursor="0/open")
        self.assert_state([], ["shelter", "open", "reply"], last_cursor="0/open")
        self.assert_state([], ["open"], next_cursor="0/last", filter={"subject": ["road/*"]})
        for ids in (["shelter"], ["closed", "shelter"], ["open", "open", "shelter"], ["open", "shelter", "reply"]):
            self.assert_state(["state"], ids, next_cursor="0/last")
        for extra_id in ("cancel", "last", "unknown"):
            self.assert_state(["state"], ["open", "shelter", extra_id], next_cursor="0/last")
        self.assert_state(["state"], ["open", "shelter"], last_cursor="0/last", filter={"subject": ["road/*"]})

    def test_entry_is_optional_only_while_it_expires(self) -> None:
        for time, ids, expected in [(48, [], ["state"]), (49.5, [], []), (49.5, ["shelter"], [])]:
            self.assert_state(expected, ["open", *ids], time)
        self.assert_state(["state"], ["open", "shelter"], 50.15)
        # The node's clock may be 0.1 s behind, because its records were read that late.
        self.assert_state([], ["open", "shelter"], 50.05)
        self.history.clock_offsets[0] = 60
        self.assert_state(["state"], ["open", "shelter"], 52)
        self.assert_state(["state_staleness"], ["closed", "shelter"], 14)

    def test_feed_is_a_recent_prefix_of_each_sender(self) -> None:
        self.assert_state([], ["closed", "reply"])
        self.assert_state(["state"], ["open"])
        self.assert_state(["state_staleness"], ["closed", "shelter"], 14)
        self.assert_state(["state_staleness"], ["open", "shelter", "reply"], 15)
        self.assert_state([], ["open", "shelter"], 15)

    def test_stable_update_is_due_after_five_seconds_and_any_other_after_ten(self) -> None:
        ids = ["closed", "shelter", "reply"]
        for time, expected in [(8.5, []), (8.7, ["state_staleness"])]:
            self.assert_state(expected, ids, time)
        for update in self.history.updates.values():
            del update.read_times[1]
        for time, expected in [(13.4, []), (13.6, ["state_staleness"])]:
            self.assert_state(expected, ids, time)

    def test_entry_outlives_a_gap(self) -> None:
        self.write_log(0, IDS[2:])
        self.assert_state([], ["open", "shelter"], next_cursor="0/last")
        self.assert_state(["state"], ["open"], next_cursor="0/last")

    def test_entries_leave_with_their_revoked_sender(self) -> None:
        self.history.rosters.append(Roster(20, {1}, set()))
        for time, ids, expected in [(15, [], ["state_staleness"]), (25, [], []), (25, ["open", "shelter"], [])]:
            self.assert_state(expected, ids, time)
        self.assert_state(["state"], ["open", "shelter"], 31)
        self.history.rosters.append(Roster(32, {0, 1}, set()))
        self.assert_state([], [], 45)
        self.assert_state(["state"], ["open", "shelter"], 45)

    def test_listed_entry_is_readable(self) -> None:
        lookup = {"node": 0, "id": "closed", "status": 404}
        self.assert_rules([], "entry_lookup", lookup | {"is_listed_afterwards": False})
        self.assert_rules(["state"], "entry_lookup", lookup | {"is_listed_afterwards": True})

    def swap_seqs(self, first_id: str, second_id: str) -> None:
        first, second = self.history.updates[first_id], self.history.updates[second_id]
        first.origin_seq, second.origin_seq = second.origin_seq, first.origin_seq

    def test_urgent_update_passes_neither_its_subject_nor_an_urgent_one(self) -> None:
        cases = [("shelter", "open", []), ("closed", "open", ["urgent_order"]), ("open", "last", ["urgent_order"])]
        for first_id, second_id, expected in cases:
            self.swap_seqs(first_id, second_id)
            self.assert_rules(expected)
            self.swap_seqs(first_id, second_id)
        self.swap_seqs("open", "last")
        self.history.faults.append(parse_fault("wipe:3.2:3.3:member-0"))
        self.assert_rules([])

    def test_batch_stops_at_its_first_refused_line(self) -> None:
        batch = {"node": 0, "time": 0, "keys": ["closed", "invalid", "unsent"], "invalid_index": 1}
        self.assert_rules([], "batch", batch | {"codes": [None, "invalid_body", "not_attempted"]})
        for codes in ([None, "invalid_body", None], [None, "invalid_body"], [None, None, None]):
            self.assert_rules(["batches"], "batch", batch | {"codes": codes})

    def test_only_an_urgent_line_passes_earlier_lines(self) -> None:
        batch = {"node": 0, "time": 0, "codes": None, "invalid_index": None}
        self.assert_rules([], "batch", batch | {"keys": ["closed", "shelter", "open"]})
        self.assert_rules(["batches"], "batch", batch | {"keys": ["shelter", "closed"]})
        self.assert_rules(["batches"], "batch", batch | {"keys": ["last", "open"]})
        self.swap_seqs("shelter", "open")
        self.assert_rules([], "batch", batch | {"keys": ["closed", "shelter", "open"]})
        self.assert_rules(["batches"], "batch", batch | {"keys": ["open", "closed"]})

    def assert_receipts(self, expected: list[str], time: float, list_name: str | None) -> None:
        """Member 1 is in `list_name` for the update that it delivers at 3.5 s."""
        lists: dict[str, list[str]] = {"delivered": [], "missing": [], "unreachable": []}
        lists["delivered" if time > 3.5 else "missing"].append("member-0")
        if list_name:
            lists[list_name].append("member-1")
        self.assert_rules(expected, "receipts", {"node": 0, "id": "open", "start": time, "end": time + 0.1, **lists})

    def test_receipts_agree_with_the_logs(self) -> None:
        self.assert_receipts([], 4, "delivered")
        self.assert_receipts([], 3, "missing")
        self.assert_receipts(["receipts"], 3, "delivered")
        self.assert_receipts(["receipts"], 4, "missing")
        self.assert_receipts(["receipts"], 4, None)
        self.assert_receipts(["receipts_time"], 4, "unreachable")
        self.history.rosters[0].observers.add(1)
        self.assert_receipts(["receipts_time"], 4, "unreachable")
        self.history.rosters[0].observers.add(0)
        self.assert_receipts([], 4, "unreachable")
        self.history.rosters[0].observers.clear()
        self.write_log(1, ["closed"])
        self.assert_receipts(["receipts"], 4, "delivered")
        self.write_log(1, IDS)
        self.history.faults.append(parse_fault("wipe:3.7:3.8:member-1"))
        self.assert_receipts([], 4, "unreachable")
        self.assert_receipts([], 4, "missing")

    def assert_subscriber(self, expected: list[str], lines: list[Any], **fields: Any) -> None:
        defaults = {"name": "test", "filter": {"subject": ["road/*"]}, "checkpoint_senders": [0, 1], "warnings": []}
        self.assert_rules(expected, "subscriber", defaults | {"lines": lines} | fields)

    def test_subscriber_gets_each_match_once_and_in_order(self) -> None:
        lines, gap = ["closed", "reply", "open", "cancel"], [0, FIRST_SEQ, FIRST_SEQ + 1]
        self.assert_subscriber([], lines)
        self.assert_subscriber([], ["closed", "open", "reply", "cancel"])
        self.assert_subscriber(["checkpoint_size"], lines, checkpoint_senders=[0, 0, 0])
        self.assert_subscriber([], lines, warnings=["east is behind"])
        for warning in ("east omits the record at seq 1", "east has a gap that the other nodes do not have"):
            self.assert_subscriber(["false_warning"], lines, warnings=[warning])
        for altered in (lines[:3], [*lines, "cancel"], [*lines, "last"], [gap, *lines[1:]]):
            self.assert_subscriber(["subscribers"], altered)
        self.assert_subscriber(["subscribers"], ["closed", "cancel", "reply", "open"])
        self.assert_subscriber(["subscribers"], ["reply", "closed", "open", "cancel"])
        self.history.nodes[0] = Node(0, "member-0", "host-0", 0, 0, 0, "", retention_mib=1)
        self.assert_subscriber([], [gap, *lines[1:]])
        self.assert_subscriber(["subscribers"], [gap, "reply", "cancel"])

    def test_record_without_observations_is_invalid(self) -> None:
        with self.assertRaisesRegex(ValueError, "the record has no state_answers"):
            judge_features(self.history)


class RequestTest(unittest.TestCase):
    def test_record_has_the_requested_attributes_and_payload(self) -> None:
        keys = (f"application/cap+xml;key={index};created=1" for index in itertools.count())
        key = next(key for key in keys if {"payload_encoding", "subject", "expires"} <= derive_attributes(key).keys())
        size = clamp_size(key, 0)
        payload = generate_payload(key, size)
        self.assertEqual((len(payload), gzip.decompress(payload)[:6]), (size, b"<alert"))
        record = {"sender": "east", "content_type": key, "size": size, **encode_attributes(derive_attributes(key))}
        self.assertEqual(list_false_fields(record, "east"), [])
        self.assertEqual(list_false_fields(record, "west"), ["sender"])
        self.assertEqual(list_false_fields(record | {"subject": "other"}, "east"), ["requested attributes"])
        self.assertEqual(list_false_fields(record | {"payload": ""}, "east"), ["requested payload"])
