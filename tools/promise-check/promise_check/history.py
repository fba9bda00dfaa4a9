"""The record: what clients sent and received. All times are Unix seconds on the client's clock."""

import json
import threading
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from .federation import load_nodes

FAULT_KINDS = ("power_loss", "kill", "pause", "partition", "wipe", "restore")
# Values of `status` for a request without an HTTP response.
NOT_SENT = -1
NO_RESPONSE = 0


@dataclass(frozen=True)
class Fault:
    """The targets of a partition are the nodes that are cut off from the rest."""

    kind: str
    start: float
    end: float
    targets: tuple[str, ...]

    def format_line(self) -> str:
        return f"{self.kind}:{self.start:.3f}:{self.end:.3f}:{','.join(self.targets)}"


def parse_fault(line: str) -> Fault:
    fields = line.split(":")
    if len(fields) != 4 or fields[0] not in FAULT_KINDS or float(fields[1]) > float(fields[2]):
        raise ValueError(f"fault {line!r} is not KIND:START:END:TARGETS with START <= END and KIND in {FAULT_KINDS}")
    return Fault(fields[0], float(fields[1]), float(fields[2]), tuple(fields[3].split(",")))


@dataclass
class Publish:
    """One POST /v1/messages. `key` is both the idempotency key and the content type."""

    node: str
    key: str
    digest: str
    size: int
    links: list[str]
    start: float
    end: float
    status: int
    code: str | None = None
    id: str | None = None
    seq: int | None = None
    has_retry_after: bool = False
    reuses_key: bool = False


@dataclass
class Delivery:
    """One delivery record. `client` is "cursor", "final" or "checkpoint-N".

    `generation` counts how often a cursor client has restarted from the oldest record after a refused cursor.
    """

    client: str
    node: str
    generation: int
    time: float
    cursor: str
    id: str
    sender: str
    seq: int
    prev: str | None
    links: list[str]
    key: str
    digest: str
    size: int
    timestamp: str = ""
    delivered_at: str = ""
    late: bool = False
    duplicate_of: str | None = None


@dataclass
class StreamError:
    """A refused stream, an error line, a gap or an unverified link. `cursor_time` is when the cursor was requested."""

    client: str
    node: str
    time: float
    cursor_time: float
    status: int
    code: str | None


@dataclass
class Probe:
    """One GET /v1/status. `state` is None without a valid response."""

    node: str
    start: float
    end: float
    state: str | None
    evidence_count: int = 0


@dataclass
class Lookup:
    """One GET /v1/messages/{id} for a message that this node has delivered before."""

    node: str
    time: float
    id: str
    status: int
    digest: str | None


@dataclass
class FinalRead:
    """The node's whole log was read to its end after the workload."""

    node: str


@dataclass
class RecorderLoad:
    """The seconds that the threads of one node's client process ran, and waited for a CPU, from `start` to `end`."""

    node: str
    start: float
    end: float
    running_time: float
    waiting_time: float


Event = Publish | Delivery | StreamError | Probe | Lookup | FinalRead | RecorderLoad


class EventWriter:
    def __init__(self, path: Path) -> None:
        self.file = path.open("x")
        self.lock = threading.Lock()

    def write_event(self, event: Event) -> None:
        line = json.dumps({"event": type(event).__name__, **vars(event)}, separators=(",", ":"))
        with self.lock:
            self.file.write(line + "\n")


@dataclass
class History:
    """`faults` is None if no fault list was given. Its targets are node names."""

    nodes: list[str]
    faults: list[Fault] | None
    publishes: list[Publish] = field(default_factory=list)
    deliveries: list[Delivery] = field(default_factory=list)
    stream_errors: list[StreamError] = field(default_factory=list)
    probes: list[Probe] = field(default_factory=list)
    lookups: list[Lookup] = field(default_factory=list)
    final_reads: list[FinalRead] = field(default_factory=list)
    recorder_loads: list[RecorderLoad] = field(default_factory=list)

    def has_lost_disk(self, node: str, start: float, end: float) -> bool:
        return any(
            fault.kind in ("wipe", "restore") and node in fault.targets and fault.start <= end and start <= fault.end
            for fault in self.faults or []
        )


def load_history(directory: Path, faults: list[Fault] | None) -> History:
    nodes = load_nodes(directory)

    def resolve_targets(fault: Fault) -> Fault:
        names: list[str] = []
        for target in fault.targets:
            matches = [node.name for node in nodes if target in (node.name, node.host, "all")]
            if not matches:
                raise ValueError(f"fault target {target!r} is not a host or node in {directory}")
            names += matches
        return replace(fault, targets=tuple(names))

    history = History([node.name for node in nodes], None if faults is None else list(map(resolve_targets, faults)))
    destinations: dict[str, tuple[type[Event], list[Any]]] = {
        "Publish": (Publish, history.publishes),
        "Delivery": (Delivery, history.deliveries),
        "StreamError": (StreamError, history.stream_errors),
        "Probe": (Probe, history.probes),
        "Lookup": (Lookup, history.lookups),
        "FinalRead": (FinalRead, history.final_reads),
        "RecorderLoad": (RecorderLoad, history.recorder_loads),
    }
    for node in nodes:
        with (directory / f"{node.name}.jsonl").open() as lines:
            for line in lines:
                fields = json.loads(line)
                event_type, events = destinations[fields.pop("event")]
                events.append(event_type(**fields))
    return history
