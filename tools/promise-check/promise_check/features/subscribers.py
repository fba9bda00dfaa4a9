"""Runs the commands `nuhaven subscribe` and `nuhaven state --follow`, and records their output."""

import json
import random
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from ..federation import Node, get_roster_file, list_members, load_keys
from ..readers import Readers, convert_line
from .filters import Filter, generate_filter
from .queries import apply_record

LISTED_NODE_COUNT = 5
MAX_RUN_SECONDS = 30
# The time without output after which a subscriber counts as caught up.
IDLE_SECONDS = 8
MAX_EXPIRY_DELAY_SECONDS = 2
# The filter and the further options of each subscriber.
SUBSCRIBERS: dict[str, tuple[Filter, list[str]]] = {
    "subscribe": ({"subject": ["road/*"], "near": ["-33.5,150.5,200000"]}, []),
    "confirmations": ({"min_priority": ["important"]}, ["--confirmations", str(LISTED_NODE_COUNT // 2 + 1)]),
}


def list_checkpoint_senders(checkpoint: str) -> list[int]:
    return [entry["sender_id"] for entry in json.loads(checkpoint)["last_seen"]]


def wait_until_idle(output_file: Path) -> None:
    size = -1
    while size != (size := output_file.stat().st_size):
        time.sleep(IDLE_SECONDS)


class Command:
    """One client command. Its output and its warnings go to files in `directory`."""

    def __init__(self, name: str, readers: Readers, directory: Path, arguments: list[str | Path]) -> None:
        self.name = name
        self.readers = readers
        self.output_file, self.log_file = directory / f"{name}.out", directory / f"{name}.log"
        self.arguments = [*arguments, "--json", "--ca-file", readers.federation / "ca.pem"]

    def add_options(self, record_filter: Filter, nodes: list[Node]) -> None:
        for name, values in record_filter.items():
            self.arguments += [f"--{name.replace('_', '-')}={value}" for value in values]
        for node in nodes:
            self.arguments += ["--api", f"https://{node.host}:{node.api_port}"]
            self.arguments += ["--token-file", self.readers.federation / node.name / "publish.token"]

    def run_process(self, timeout: float | None) -> bool:
        """Sends SIGTERM after `timeout`, or once the recording has ended and the output is idle. Returns the latter."""
        with self.output_file.open("ab") as output, self.log_file.open("ab") as log:
            process = subprocess.Popen(self.arguments, stdin=subprocess.DEVNULL, stdout=output, stderr=log)
        try:
            if has_ended := self.readers.stopped.wait(timeout):
                wait_until_idle(self.output_file)
        finally:
            process.terminate()
        if process.wait() not in (0, -signal.SIGTERM):
            message = f"{self.name} exited with status {process.returncode}: {self.list_warnings()[-1:]}"
            self.readers.feature_writer.write_line("finding", rule="subscriber_exit", message=message)
        return has_ended

    def list_warnings(self) -> list[str]:
        return self.log_file.read_text().splitlines()

    def read_output(self) -> list[dict[str, Any]]:
        lines = [json.loads(line) for line in self.output_file.read_text().splitlines()]
        for record in (line for line in lines if "id" in line):
            self.readers.check_record(self.readers.node, record)
        return lines


def run_subscriber(name: str, readers: Readers, binary: Path, directory: Path, generator: random.Random) -> None:
    """Restarts `nuhaven subscribe` every few seconds, with one checkpoint file."""
    (record_filter, options), checkpoint_file = SUBSCRIBERS[name], directory / f"{name}.checkpoint"
    command = Command(name, readers, directory, [binary, "subscribe", "--accept-gap", "--checkpoint", checkpoint_file])
    command.add_options(record_filter, readers.nodes[:LISTED_NODE_COUNT])
    if options:
        command.arguments += [*options, "--roster", get_roster_file(readers.federation, 1)]
    while not command.run_process(generator.uniform(1, MAX_RUN_SECONDS)):
        pass
    # With confirmations, the checkpoint gets no `ancestors` marks.
    senders = [] if options else list_checkpoint_senders(checkpoint_file.read_text())
    lines = list(map(convert_line, command.read_output()))
    fields = {"filter": record_filter, "lines": lines, "checkpoint_senders": senders}
    readers.feature_writer.write_line("subscriber", name=name, warnings=command.list_warnings(), **fields)


def run_state_follower(readers: Readers, binary: Path, directory: Path, generator: random.Random) -> None:
    """Runs one `nuhaven state --follow` through all faults of its node, and records the state that results."""
    node, record_filter = readers.node, generate_filter(generator, list(load_keys(readers.federation, 1)))
    command = Command(f"state-{node.name}", readers, directory, [binary, "state", "--follow", "--no-payload"])
    command.add_options(record_filter, [node])
    command.run_process(None)
    end, entries = time.time(), dict[tuple[int, str], dict[str, Any]]()
    for record in command.read_output():
        apply_record(entries, record)
    if node in list_members(readers.federation):
        fields = {"node": node.index, "filter": record_filter, "start": end - MAX_EXPIRY_DELAY_SECONDS, "end": end}
        ids = [entry["id"] for entry in entries.values()]
        readers.feature_writer.write_line("state", source="state_command", ids=ids, **fields)
