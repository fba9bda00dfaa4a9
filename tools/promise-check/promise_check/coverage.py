"""A listed fault relaxes the oracle's rules, so a crash that no client saw invalidates the record."""

import json
from pathlib import Path

from .federation import Node
from .record import Fault, resolve_targets

# A node may answer every request during these.
UNOBSERVED_KINDS = ("pause", "partition", "starve")
TIME_TOLERANCE_SECONDS = 3


def list_unanswered_intervals(directory: Path, node: Node) -> list[tuple[float, float]]:
    with (directory / f"{node.name}.jsonl").open() as file:
        probes = [json.loads(line)["probe"] for line in file if line.startswith('{"probe"')]
    return [(probe["start"], probe["end"]) for probe in probes if probe["outcome"] == "no_answer"]


def check_coverage(directory: Path, faults: list[Fault], nodes: list[Node]) -> None:
    intervals = {node.index: list_unanswered_intervals(directory, node) for node in nodes}
    for fault in faults:
        for index in [] if fault.kind in UNOBSERVED_KINDS else resolve_targets(fault, nodes):
            distances = [max(start, fault.start) - min(end, fault.end) for start, end in intervals[index]]
            if not any(distance <= TIME_TOLERANCE_SECONDS for distance in distances):
                raise ValueError(f"node {index} answered every request during the fault {fault.format_line()}")
