"""Runs a federation on loopback and injects faults into its processes and data directories."""

import argparse
import itertools
import random
import shutil
import signal
import subprocess
import tempfile
import time
from dataclasses import replace
from pathlib import Path

from .connection import Connection
from .federation import Node, change_roster, load_nodes, prepare_federation, start_node
from .partitions import set_partition
from .publishers import Workload
from .record import Fault
from .recorder import record_history, wait_until

DEFAULT_FAULT_KINDS = (
    "kill",
    "rotate",
    "pause",
    "quota",
    "starve",
    "revoke",
    "isolate-rotate",
    "wipe",
    "restore",
    "kill-all",
    "pause-majority",
    "isolate-wipe",
    "immediate-wipe",
    "kill-all-wipe",
)
LOCAL_FAULT_KINDS = (
    *DEFAULT_FAULT_KINDS,
    "add",
    "remove",
    "role",
    "partition",
    "long-kill",
    "long-pause",
    "long-partition",
    "switch",
    "damage",
)
# A starved node runs for 2% of the time.
STARVED_RUN_SECONDS = 0.004
STARVED_STOP_SECONDS = 0.196
UPGRADE_DOWNTIME_SECONDS = 5
START_TIMEOUT_SECONDS = 30
SECTOR_SIZE = 512
# Longer than a retention of 8 MiB lasts at the default rate.
LONG_OUTAGE_SECONDS = 20


class FaultInjector:
    def __init__(self, arguments: argparse.Namespace, federation: Path, data_directory: Path) -> None:
        self.arguments = arguments
        self.federation = federation
        self.data_directory = data_directory
        # The active members, and the nodes that may become members.
        nodes = load_nodes(federation)
        self.nodes, self.joining_nodes = nodes[: arguments.nodes], nodes[arguments.nodes :]
        self.generator = random.Random(arguments.seed)
        self.binary: Path = arguments.upgrade_from or arguments.binary
        self.upgrade_time = time.time() + arguments.duration / 3 if arguments.upgrade_from else 0
        self.roster_versions = dict.fromkeys(self.nodes, 1)
        self.processes: dict[Node, subprocess.Popen[bytes]] = {}
        # The nodes that run --next-binary.
        self.switched_nodes: set[Node] = set()
        self.backups: dict[Node, Path] = {}
        self.faults: list[Fault] = []

    def start_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            self.processes[node] = start_node(
                self.arguments.next_binary if node in self.switched_nodes else self.binary,
                self.federation,
                node,
                self.data_directory,
                self.arguments.record,
                self.roster_versions[node],
            )

    def signal_nodes(self, nodes: list[Node], signal_number: int) -> None:
        for node in nodes:
            self.processes[node].send_signal(signal_number)

    def kill_nodes(self, nodes: list[Node], signal_number: int = signal.SIGKILL) -> None:
        self.signal_nodes(nodes, signal_number)
        for node in nodes:
            self.processes[node].wait()

    def add_fault(self, kind: str, start: float, nodes: list[Node]) -> None:
        self.faults.append(Fault(kind, start, time.time(), tuple(node.name for node in nodes)))

    def zero_sectors(self, directory: Path) -> None:
        """Zeroes one sector in every third file."""
        for path in sorted(path for path in directory.rglob("*") if path.is_file()):
            if (sector_count := path.stat().st_size // SECTOR_SIZE) and self.generator.random() < 1 / 3:
                with path.open("r+b") as file:
                    file.seek(self.generator.randrange(sector_count) * SECTOR_SIZE)
                    file.write(bytes(SECTOR_SIZE))

    def restart_nodes(self, kind: str, nodes: list[Node], downtime: float) -> None:
        """A node's first kill also takes the backup that a later restore uses."""
        start = time.time()
        self.kill_nodes(nodes)
        for node in nodes:
            directory = self.data_directory / node.name
            if kind in ("wipe", "restore"):
                shutil.rmtree(directory)
                directory.mkdir()
            if kind == "restore":
                shutil.copytree(self.backups[node], directory, dirs_exist_ok=True)
            if kind == "damage":
                self.zero_sectors(directory)
            if kind == "kill" and node not in self.backups and len(self.backups) < 3:
                self.backups[node] = shutil.copytree(directory, directory.with_suffix(".backup"))
        time.sleep(downtime)
        self.add_fault(kind, start, nodes)
        self.start_nodes(nodes)

    def apply_change(self, change: str, member: Node, recipient: Node) -> int:
        version = change_roster(self.binary, self.federation, change, member.name)
        connection = Connection(self.federation, recipient)
        wait_until(lambda: connection.send_request("/v1/status").status == 200, START_TIMEOUT_SECONDS)
        connection.apply_roster(self.federation, version)
        return version

    def replace_key(self, kind: str, member: Node, recipient: Node, downtime: float) -> None:
        """The member keeps running with its old key for `downtime` after each roster change."""
        start = time.time()
        if kind == "revoke":
            self.apply_change("revoke", member, recipient)
            time.sleep(downtime)
        self.roster_versions[member] = self.apply_change("rotate", member, recipient)
        time.sleep(downtime)
        self.kill_nodes([member], self.generator.choice([signal.SIGTERM, signal.SIGKILL]))
        time.sleep(0.5)
        self.add_fault(kind, start, [member])
        self.start_nodes([member])

    def add_member(self, recipient: Node) -> None:
        if not self.joining_nodes:
            raise ValueError("the fault kind add needs more --joining-nodes")
        node, start = self.joining_nodes.pop(0), time.time()
        self.roster_versions[node] = self.apply_change("add", node, recipient)
        self.add_fault("stop", start, [node])
        self.nodes.append(node)
        self.start_nodes([node])

    def remove_member(self, member: Node, recipient: Node, downtime: float) -> None:
        self.apply_change("revoke", member, recipient)
        time.sleep(downtime)
        self.kill_nodes([member])
        self.nodes.remove(member)
        self.backups.pop(member, None)

    def partition_nodes(self, nodes: list[Node], duration: float) -> None:
        start = time.time()
        set_partition(nodes)
        time.sleep(duration)
        set_partition([])
        self.add_fault("partition", start, nodes)

    def starve_node(self, node: Node, duration: float) -> None:
        start = time.time()
        while time.time() < start + duration:
            self.signal_nodes([node], signal.SIGSTOP)
            time.sleep(STARVED_STOP_SECONDS)
            self.signal_nodes([node], signal.SIGCONT)
            time.sleep(STARVED_RUN_SECONDS)
        self.add_fault("starve", start, [node])

    def upgrade_nodes(self) -> None:
        """Kills half of the nodes, so that the others have pending messages when they shut down."""
        time.sleep(max(0, self.upgrade_time - UPGRADE_DOWNTIME_SECONDS - time.time()))
        start = time.time()
        self.kill_nodes(self.nodes[::2])
        time.sleep(1)
        self.kill_nodes(self.nodes[1::2], signal.SIGTERM)
        time.sleep(max(0, self.upgrade_time + 0.5 - time.time()))
        self.add_fault("kill", start, self.nodes[::2])
        self.add_fault("stop", start, self.nodes[1::2])
        self.binary = self.arguments.binary
        self.start_nodes(self.nodes)

    def switch_release(self, node: Node) -> None:
        """Upgrades one node to --next-binary, or rolls it back."""
        if not self.arguments.next_binary:
            raise ValueError("the fault kind switch needs --next-binary")
        start = time.time()
        self.kill_nodes([node], signal.SIGTERM)
        self.switched_nodes ^= {node}
        self.add_fault("stop", start, [node])
        self.start_nodes([node])

    def inject_fault(self, kind: str) -> None:
        shuffled = self.generator.sample(self.nodes, len(self.nodes))
        minority = shuffled[: self.generator.randint(1, max(1, len(shuffled) // 5 + len(shuffled) // 10))]
        downtime = self.generator.uniform(0, 3)
        if kind in ("kill", "kill-all"):
            self.restart_nodes("kill", minority if kind == "kill" else shuffled, downtime)
        elif kind == "switch":
            self.switch_release(shuffled[0])
        elif kind == "long-kill":
            self.restart_nodes("kill", shuffled[:2], LONG_OUTAGE_SECONDS)
        elif kind == "long-partition":
            self.partition_nodes(shuffled[:2], LONG_OUTAGE_SECONDS)
        elif kind in ("quota", "role"):
            self.apply_change(kind, shuffled[0], shuffled[-1])
        elif kind in ("rotate", "revoke"):
            self.replace_key(kind, shuffled[0], shuffled[-1], downtime)
        elif kind == "add":
            self.add_member(shuffled[0])
        elif kind == "remove":
            self.remove_member(shuffled[0], shuffled[-1], downtime)
        elif kind == "partition":
            self.partition_nodes(shuffled[: self.generator.randint(1, len(shuffled) // 2)], 1 + downtime)
        elif kind == "starve":
            self.starve_node(shuffled[0], 6 + 2 * downtime)
        elif kind in ("wipe", "damage"):
            self.restart_nodes(kind, shuffled[:1], downtime)
        elif kind == "immediate-wipe":
            self.restart_nodes("wipe", shuffled[:1], 0)
        elif kind == "kill-all-wipe":
            # The wiped node may have confirmed messages that no other node has delivered yet.
            start = time.time()
            self.kill_nodes(shuffled)
            self.add_fault("kill", start, shuffled[:1])
            self.restart_nodes("wipe", shuffled[:1], downtime)
            self.add_fault("kill", start, shuffled[1:])
            self.start_nodes(shuffled[1:])
        elif kind == "restore":
            if not self.backups:
                raise ValueError("--fault-kinds needs kill before restore, because kill takes the backup")
            self.restart_nodes(kind, [self.generator.choice(list(self.backups))], downtime)
        else:
            paused = minority if kind in ("pause", "long-pause") else shuffled[: len(shuffled) // 2 + 1]
            start = time.time()
            self.signal_nodes(paused, signal.SIGSTOP)
            time.sleep(LONG_OUTAGE_SECONDS if kind == "long-pause" else 1 + 2 * downtime)
            if kind == "isolate-wipe":
                # The wiped node has pending messages that only a minority has seen.
                self.restart_nodes("wipe", shuffled[-1:], 0)
            elif kind == "isolate-rotate":
                self.replace_key("rotate", shuffled[-1], shuffled[-2], 0)
            self.signal_nodes(paused, signal.SIGCONT)
            self.add_fault("pause", start, paused)

    def inject_faults(self, end_time: float) -> None:
        if self.upgrade_time:
            self.upgrade_nodes()
        for kind in itertools.cycle(self.arguments.fault_kinds):
            delay = self.arguments.fault_interval * self.generator.uniform(0.5, 1.5)
            if time.time() + delay > end_time:
                return
            time.sleep(delay)
            self.inject_fault(kind)


def run_local(arguments: argparse.Namespace, workload: Workload) -> list[Fault]:
    with tempfile.TemporaryDirectory(dir=arguments.record) as temporary_directory:
        federation = Path(temporary_directory) / "federation"
        hosts = ["127.0.0.1"] * (arguments.nodes + arguments.joining_nodes)
        binary = arguments.upgrade_from or arguments.binary
        prepare_federation(
            binary,
            federation,
            hosts,
            arguments.base_port,
            arguments.mtu,
            "127.0.0.1",
            arguments.retention_mib,
            arguments.joining_nodes,
            arguments.observers,
        )
        injector = FaultInjector(arguments, federation, Path(temporary_directory) / "data")
        workload = replace(workload, upgrade_time=injector.upgrade_time)
        try:
            injector.start_nodes(injector.nodes)
            record_history(federation, arguments.record, workload, injector.inject_faults)
        finally:
            injector.kill_nodes(list(injector.processes))
    (arguments.record / "faults.txt").write_text("".join(fault.format_line() + "\n" for fault in injector.faults))
    return injector.faults
