"""Writes the record that nuhaven-oracle judges. ../README.md describes the format. Times are Unix seconds."""

import json
import threading
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .federation import Node, list_applied_rosters, load_keys, load_nodes

FAULT_KINDS = (
    "power_loss",
    "kill",
    "pause",
    "partition",
    "wipe",
    "restore",
    "damage",
    "stop",
    "starve",
    "rotate",
    "revoke",
)
# The schedule without the faults, which are known only after the run.
RUN_FILE_NAME = "run.json"
# The latency limit plus the totality limit.
PUBLISH_LIMIT_SECONDS = 7
DOWNLINK_BYTES_PER_SECOND = 125_000_000
# The low bits of a seq, below its incarnation.
INDEX_BIT_COUNT = 18
LINE_ENCODER = json.JSONEncoder(separators=(",", ":"))

TimedEvent = tuple[float, object]


@dataclass(frozen=True)
class Fault:
    """The targets of a partition are the nodes that are cut off from the rest."""

    kind: str
    start: float
    end: float
    targets: tuple[str, ...]

    def format_line(self) -> str:
        return f"{self.kind}:{self.start:.3f}:{self.end:.3f}:{','.join(self.targets)}"


class RecordWriter:
    def __init__(self, path: Path) -> None:
        self.file = path.open("x")
        self.lock = threading.Lock()

    def write_line(self, kind: str, **fields: object) -> None:
        line = LINE_ENCODER.encode({kind: fields})
        with self.lock:
            self.file.write(line + "\n")

    def close_file(self) -> None:
        """The lock stays held, so that daemon threads cannot write to the closed file."""
        self.lock.acquire()
        self.file.close()

    def write_violation(self, promise: str, message: str) -> None:
        self.write_line("violation", promise=promise, message=message)


def parse_fault(line: str) -> Fault:
    fields = line.split(":")
    if len(fields) != 4 or fields[0] not in FAULT_KINDS or float(fields[1]) > float(fields[2]):
        raise ValueError(f"fault {line!r} is not KIND:START:END:TARGETS with START <= END and KIND in {FAULT_KINDS}")
    return Fault(fields[0], float(fields[1]), float(fields[2]), tuple(fields[3].split(",")))


def write_run(federation: Path, directory: Path, start: float, end: float, upgrade_time: float) -> None:
    def convert_roster(version: int) -> dict[str, object]:
        keys = load_keys(federation, version).values()
        return {
            "keys": [None if key.is_revoked else key.get_signing_key() for key in keys],
            "observers": [index for index, key in enumerate(keys) if key.is_observer],
        }

    nodes = load_nodes(federation)
    events: list[TimedEvent] = [(upgrade_time, "upgrade")] if upgrade_time else []
    signed_count = 1
    for time, version, node_index in list_applied_rosters(federation):
        events += [(time, {"sign_roster": convert_roster(new)}) for new in range(signed_count + 1, version + 1)]
        events.append((time, {"apply_roster": node_index}))
        signed_count = max(signed_count, version)
    run = {
        "start": start,
        "end": end,
        "node_count": len(nodes),
        "downlink_speed": DOWNLINK_BYTES_PER_SECOND,
        "is_pruning": any(node.retention_mib for node in nodes),
        "publish_limit": PUBLISH_LIMIT_SECONDS,
        "first_roster": convert_roster(1),
        "events": events,
    }
    (directory / RUN_FILE_NAME).write_text(json.dumps(run))


def resolve_targets(fault: Fault, nodes: list[Node]) -> list[int]:
    for target in fault.targets:
        if not any(target in (node.name, node.host, "all") for node in nodes):
            raise ValueError(f"fault target {target!r} is not a host or node in the record")
    return [node.index for node in nodes if {node.name, node.host, "all"} & set(fault.targets)]


def convert_faults(faults: list[Fault], nodes: list[Node]) -> list[TimedEvent]:
    """A node resumes, and partitions heal, only when the last of several overlapping faults ends."""

    def list_continuing(fault: Fault) -> list[Fault]:
        is_partition = fault.kind == "partition"
        others = [other for other in faults if (other.kind == "partition") == is_partition]
        return [other for other in others if other.start <= fault.end < other.end]

    events: list[TimedEvent] = []
    for fault in faults:
        targets, continuing = resolve_targets(fault, nodes), list_continuing(fault)
        if fault.kind == "partition":
            events += [(fault.start, {"partition": targets}), *([] if continuing else [(fault.end, "heal")])]
            continue
        events.append((fault.start, {"suspend": targets}))
        if fault.kind in ("wipe", "restore"):
            events += [(fault.end, {"lose_disk": target}) for target in targets]
        if fault.kind == "damage":
            events += [(fault.end, {"damage_disk": target}) for target in targets]
        suspended = {target for other in continuing for target in resolve_targets(other, nodes)}
        events.append((fault.end, {"resume": [target for target in targets if target not in suspended]}))
    return events


def write_schedule(directory: Path, faults: list[Fault]) -> None:
    schedule: dict[str, Any] = json.loads((directory / RUN_FILE_NAME).read_text())
    events = schedule["events"] + convert_faults(faults, load_nodes(directory))
    schedule["events"] = sorted(events, key=lambda event: event[0])
    (directory / "schedule.json").write_text(json.dumps(schedule))
