"""The conversion of a fault list into the oracle's events."""

import unittest

from promise_check.federation import Node
from promise_check.record import convert_faults, parse_fault

NODES = [Node(index, f"member-{index}", host, 0, 0, 0, "") for index, host in enumerate(["east", "east", "west"])]


class FaultTest(unittest.TestCase):
    def test_node_resumes_after_the_last_of_its_overlapping_faults(self) -> None:
        faults = [parse_fault(line) for line in ("pause:1:5:east", "wipe:2:3:member-1", "partition:4:6:west")]
        expected = [
            (1, {"suspend": [0, 1]}),
            (5, {"resume": [0, 1]}),
            (2, {"suspend": [1]}),
            (3, {"lose_disk": 1}),
            (3, {"resume": []}),
            (4, {"partition": [2]}),
            (6, "heal"),
        ]
        self.assertEqual(convert_faults(faults, NODES), expected)

    def test_unknown_target_is_refused(self) -> None:
        with self.assertRaisesRegex(ValueError, "'north' is not a host or node"):
            convert_faults([parse_fault("kill:1:2:north")], NODES)
