"""The comparison of a fault list with what the clients saw."""

import tempfile
import unittest
from pathlib import Path

from promise_check.coverage import check_coverage
from promise_check.federation import Node
from promise_check.record import RecordWriter, parse_fault

NODE = Node(0, "member-0", "east", 0, 0, 0, "")


class CoverageTest(unittest.TestCase):
    def test_crash_needs_an_unanswered_request(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            writer = RecordWriter(Path(directory) / f"{NODE.name}.jsonl")
            with writer.file:
                writer.write_line("probe", node=0, start=10, end=11, outcome="no_answer")
                writer.write_line("probe", node=0, start=20, end=21, outcome="ready")
            check_coverage(Path(directory), [parse_fault("kill:9:12:east"), parse_fault("pause:20:21:east")], [NODE])
            with self.assertRaisesRegex(ValueError, "node 0 answered every request during the fault wipe:20"):
                check_coverage(Path(directory), [parse_fault("wipe:20:21:east")], [NODE])
