"""What the rules know about a run: all delivered updates, each node's logs, the faults and the clients' observations."""

import gc
import itertools
import json
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from ..federation import Node, load_nodes
from ..record import INDEX_BIT_COUNT, RUN_FILE_NAME, Fault, resolve_targets
from ..updates import Attributes, derive_attributes

# The subdirectory of a record that has the observations. nuhaven-oracle does not read it.
FEATURES_DIRECTORY = "features"
# The totality limit, plus the lag above which a node must say that it is behind.
MAX_STALENESS_SECONDS = 10
# A complete state has every update that was stable this long before the request.
MAX_LAG_SECONDS = 5

Observation = dict[str, Any]


@dataclass(eq=False)
class Update:
    id: str
    sender: int
    sender_name: str
    origin_seq: int
    key: str
    timestamp_micros: int
    links: list[str]
    attributes: Attributes
    # The earliest `delivered_at` of any node.
    first_time: float = math.inf
    # By node, when the recorder last read it. Unlike `delivered_at`, that follows the sync and any disk loss.
    read_times: dict[int, float] = field(default_factory=dict)


class Gap(NamedTuple):
    sender: int
    first_seq: int
    last_seq: int

    def may_cover(self, update: Update) -> bool:
        """Carriers have even incarnations, and a gap over them may hide any earlier update."""
        is_over_carriers = (self.last_seq >> INDEX_BIT_COUNT) % 2 == 0
        return update.sender == self.sender and (
            (0 if is_over_carriers else self.first_seq) <= update.origin_seq <= self.last_seq
        )


class LogLine(NamedTuple):
    content: Update | Gap
    # When the node delivered it, and when its cursor client read it. The latter follows the sync.
    delivery_time: float
    read_time: float


@dataclass(eq=False)
class Log:
    """What a cursor client has read without a refusal of its cursor. It starts with the node's pruned ranges."""

    lines: list[LogLine] = field(default_factory=list)


class Roster(NamedTuple):
    start_time: float
    # The ids of the active members, and of the observers among them.
    members: set[int]
    observers: set[int]


class Finding(NamedTuple):
    rule: str
    message: str


@dataclass(eq=False)
class History:
    nodes: list[Node]
    faults: list[Fault]
    # Version 1 has index 0.
    rosters: list[Roster]
    updates: dict[str, Update] = field(default_factory=dict)
    logs: dict[int, list[Log]] = field(default_factory=lambda: defaultdict(list))
    positions: dict[str, tuple[Log, int]] = field(default_factory=dict)
    exchanges: dict[str, list[Observation]] = field(default_factory=lambda: defaultdict(list))
    observations: dict[str, list[Observation]] = field(default_factory=lambda: defaultdict(list))
    # By node, the shortest time from `delivered_at` to the recorder's read. The node's clock is at most that far behind.
    clock_offsets: dict[int, float] = field(default_factory=dict)

    def add_update(self, record: Observation) -> None:
        fields = (record[name] for name in ("origin_seq", "key", "timestamp_micros", "links"))
        origin_seq, key, timestamp_micros, links = fields
        sender = self.nodes[record["sender"]]
        self.updates[record["id"]] = Update(
            record["id"], sender.index, sender.name, origin_seq, key, timestamp_micros, links, derive_attributes(key)
        )

    def add_observation(self, kind: str, fields: Observation) -> None:
        if kind == "open_log":
            gaps = [LogLine(Gap(*gap), fields["time"], fields["time"]) for gap in fields["pruned"]]
            self.logs[fields["node"]].append(Log(gaps))
        elif kind == "log_line":
            log = self.logs[fields["node"]][-1]
            content = Gap(*fields["gap"]) if "gap" in fields else self.updates[fields["id"]]
            if isinstance(content, Update):
                content.first_time = min(content.first_time, fields["delivered_at"])
                content.read_times[fields["node"]] = fields["time"]
                offset = fields["time"] - fields["delivered_at"]
                self.clock_offsets[fields["node"]] = min(offset, self.clock_offsets.get(fields["node"], offset))
            self.positions[fields["cursor"]] = (log, len(log.lines))
            log.lines.append(LogLine(content, fields.get("delivered_at") or fields["time"], fields["time"]))
        else:
            self.observations[kind].append(fields)

    def has_fault(self, node: int, start: float, end: float, kinds: Iterable[str] | None = None) -> bool:
        return any(
            fault.start <= end
            and start <= fault.end
            and (kinds is None or fault.kind in kinds)
            and node in resolve_targets(fault, self.nodes)
            for fault in self.faults
        )

    def has_lost_disk(self, node: int, start: float, end: float) -> bool:
        return self.has_fault(node, start, end, ("wipe", "restore"))

    def list_roster_versions(self, start: float, end: float) -> list[int]:
        """Returns each version that a connected node may have had between `start` and `end`."""
        times = itertools.pairwise([*(roster.start_time for roster in self.rosters), math.inf])
        return [
            version
            for version, (start_time, end_time) in enumerate(times, 1)
            if start_time <= end and start - MAX_STALENESS_SECONDS <= end_time
        ]

    def find_deadline(self, update: Update) -> float:
        """Returns the time after which no complete state may lack `update`."""
        # It is stable once all voters have it, apart from the fifth and the tenth that may be faulty.
        stable_time = 0.0
        for roster in self.rosters:
            times = sorted(update.read_times.get(voter, math.inf) for voter in roster.members - roster.observers)
            stable_time = max(stable_time, times[len(times) - len(times) // 5 - len(times) // 10 - 1])
        return min(stable_time + MAX_LAG_SECONDS, update.first_time + MAX_STALENESS_SECONDS)

    def find_first_version(self, member: int, version: int) -> int:
        """Returns the version after the last one up to `version` that lacks `member`."""
        indexes = (index for index, roster in enumerate(self.rosters[:version]) if member not in roster.members)
        return max(indexes, default=-1) + 2

    def is_pruning(self) -> bool:
        return any(node.retention_mib for node in self.nodes)


def load_history(directory: Path, faults: list[Fault]) -> History:
    # The collector would scan millions of lines that all stay in use.
    gc.disable()
    run = json.loads((directory / RUN_FILE_NAME).read_text())
    rosters = [(0.0, run["first_roster"])]
    rosters += [(time, event["sign_roster"]) for time, event in run["events"] if "sign_roster" in event]
    history = History(load_nodes(directory), faults, [])
    for time, roster in rosters:
        members = {index for index, key in enumerate(roster["keys"]) if key}
        history.rosters.append(Roster(time, members, set(roster["observers"])))
    for path in sorted(directory.glob("*.jsonl")):
        with path.open() as file:
            for line in file:
                # Most lines repeat a known delivery, and need no parsing.
                if line.startswith('{"delivery"') and line.partition('"id":"')[2][:64] not in history.updates:
                    history.add_update(json.loads(line)["delivery"])
                elif line.startswith('{"exchange"'):
                    exchange = json.loads(line)["exchange"]
                    history.exchanges[exchange["key"]].append(exchange)
    for path in sorted((directory / FEATURES_DIRECTORY).glob("*.jsonl")):
        with path.open() as file:
            for line in file:
                history.add_observation(*json.loads(line).popitem())
    return history
