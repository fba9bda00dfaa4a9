"""The record: what clients sent and received. All times are Unix seconds on the client's clock."""

import json
import threading
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from .federation import load_nodes

FAULT_KINDS = ("power_loss", "kill", "pause", "partition", "wipe", "restore", "stop", "starve", "rotate", "revoke")
# Values of `status` for a request without an HTTP response.
NOT_SENT = -1
NO_RESPONSE = 0
ROSTER_VERSION_SHIFT = 50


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
    """One POST /v1/messages. `key` is both the idempotency key and the content type.

    `pending_link` is the element of `links` that came from a 202 response. A queued update has an `id` but no `seq`.
    """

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
    pending_link: str | None = None


@dataclass
class Delivery:
    """One delivery record or alias. `client` is "cursor", "final" or "checkpoint-N".

    `generation` counts how often a cursor client has restarted from the oldest record after a refused cursor.
    An alias has the content fields of its header, with all links under `unverified_links`.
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
    unverified_links: list[str] = field(default_factory=list)
    is_alias: bool = False
    forged_fields: list[str] = field(default_factory=list)

    def list_signed_links(self) -> list[str]:
        return sorted(self.links + self.unverified_links)


@dataclass
class Gap:
    """One gap line or, with `is_pruned_prefix`, a range that the node had pruned when the stream started."""

    client: str
    node: str
    generation: int
    time: float
    cursor: str
    sender: str
    first_seq: int
    last_seq: int
    is_pruned_prefix: bool = False


@dataclass
class StreamError:
    """A refused stream or an error line. `cursor_time` is when the cursor was requested."""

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
    roster_version: int = 1
    oldest_cursor: str | None = None


@dataclass
class Lookup:
    """One GET /v1/messages/{id} for a message that this node has delivered before."""

    node: str
    time: float
    id: str
    status: int
    digest: str | None


@dataclass
class OutboxRead:
    """One GET /v1/outbox/{id} after the workload, for an id from a 202 response. `id` is the update's current id."""

    node: str
    time: float
    key: str
    state: str | None
    code: str | None
    id: str | None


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


Event = Publish | Delivery | Gap | StreamError | Probe | Lookup | OutboxRead | FinalRead | RecorderLoad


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
    """`faults` is None if no fault list was given. Its targets are node names.

    Only the `pruning_nodes` have a retention limit that the workload can reach.
    """

    nodes: list[str]
    faults: list[Fault] | None
    publishes: list[Publish] = field(default_factory=list)
    pruning_nodes: list[str] = field(default_factory=list)
    entries: list[Delivery | Gap] = field(default_factory=list)
    outbox_reads: list[OutboxRead] = field(default_factory=list)
    stream_errors: list[StreamError] = field(default_factory=list)
    probes: list[Probe] = field(default_factory=list)
    lookups: list[Lookup] = field(default_factory=list)
    final_reads: list[FinalRead] = field(default_factory=list)
    recorder_loads: list[RecorderLoad] = field(default_factory=list)

    def list_deliveries(self) -> list[Delivery]:
        return [entry for entry in self.entries if isinstance(entry, Delivery)]

    def list_gaps(self) -> list[Gap]:
        return [entry for entry in self.entries if isinstance(entry, Gap)]

    def get_end_time(self) -> float:
        return max((probe.end for probe in self.probes), default=0)

    def has_fault(self, kinds: tuple[str, ...], node: str, start: float, end: float) -> bool:
        return any(
            fault.kind in kinds and node in fault.targets and fault.start <= end and start <= fault.end
            for fault in self.faults or []
        )

    def has_lost_disk(self, node: str, start: float, end: float) -> bool:
        return self.has_fault(("wipe", "restore"), node, start, end)

    def was_healthy(self, node: str, start: float, end: float) -> bool:
        return not self.has_fault(FAULT_KINDS, node, start, end)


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
    history.pruning_nodes = [node.name for node in nodes if node.retention_mib]
    destinations: dict[str, tuple[type[Event], list[Any]]] = {
        "Publish": (Publish, history.publishes),
        "Delivery": (Delivery, history.entries),
        "Gap": (Gap, history.entries),
        "OutboxRead": (OutboxRead, history.outbox_reads),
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
