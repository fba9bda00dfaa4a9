"""Runs `nuhaven subscribe` with a checkpoint file, and stops it with SIGTERM every few seconds."""

import json
import random
import signal
import subprocess
import time
from pathlib import Path

from ..federation import get_roster_file
from ..readers import Readers, convert_line
from .filters import Filter

LISTED_NODE_COUNT = 5
MAX_RUN_SECONDS = 30
# The time without output after which a subscriber counts as caught up.
IDLE_SECONDS = 8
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


def run_subscriber(name: str, readers: Readers, binary: Path, directory: Path, generator: random.Random) -> None:
    record_filter, options = SUBSCRIBERS[name]
    federation, writer = readers.federation, readers.feature_writer
    output_file, log_file, checkpoint_file = (directory / f"{name}.{suffix}" for suffix in ("out", "log", "checkpoint"))
    command: list[str | Path] = [binary, "subscribe", "--json", "--accept-gap", "--checkpoint", checkpoint_file]
    if options:
        command += [*options, "--roster", get_roster_file(federation, 1)]
    command += ["--ca-file", federation / "ca.pem"]
    command += [f"--{key.replace('_', '-')}={value}" for key, values in record_filter.items() for value in values]
    for node in readers.nodes[:LISTED_NODE_COUNT]:
        command += ["--api", f"https://{node.host}:{node.api_port}"]
        command += ["--token-file", federation / node.name / "publish.token"]
    is_last_run = False
    while not is_last_run:
        with output_file.open("ab") as output, log_file.open("ab") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=log)
        try:
            if is_last_run := readers.stopped.wait(generator.uniform(1, MAX_RUN_SECONDS)):
                wait_until_idle(output_file)
        finally:
            process.terminate()
        if process.wait() not in (0, -signal.SIGTERM):
            message = f"{name} exited with status {process.returncode}: {log_file.read_text().splitlines()[-1:]}"
            writer.write_line("finding", rule="subscriber_exit", message=message)
    lines = [json.loads(line) for line in output_file.read_text().splitlines()]
    for record in (line for line in lines if "id" in line):
        readers.check_record(readers.node, record)
    # With confirmations, the checkpoint gets no `ancestors` marks.
    senders = [] if options else list_checkpoint_senders(checkpoint_file.read_text())
    fields = {"filter": record_filter, "lines": list(map(convert_line, lines)), "checkpoint_senders": senders}
    writer.write_line("subscriber", name=name, warnings=log_file.read_text().splitlines(), **fields)
