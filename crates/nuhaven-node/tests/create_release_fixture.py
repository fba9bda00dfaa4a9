#!/usr/bin/env python3
"""Write the data directories for `api/upgrade.rs` with a released binary, from 0.7.0 on.

Usage: create_release_fixture.py BINARY OUTPUT_DIRECTORY. It uses the loopback ports 7920 to 7923.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

BASE_PORT = 7920
TIMEOUT_SECONDS = 60


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after {TIMEOUT_SECONDS} s")
        time.sleep(0.1)


class Network:
    """Two nodes in the working directory, each of which needs the other for a quorum."""

    def __init__(self, binary: Path) -> None:
        self.binary = binary
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.receipts: dict[str, Any] = {}
        self.run_command(f"testnet --init-only --nodes 2 --base-port {BASE_PORT} --dir .")

    def run_command(self, arguments: str) -> None:
        subprocess.run([self.binary, *arguments.split()], check=True, stdout=subprocess.DEVNULL)

    def send_request(self, index: int, path: str, body: bytes | None = None, key: str | None = None) -> Any:
        token = Path(f"node-000{index}/admin.token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "text/plain"}
        headers |= {"Idempotency-Key": key} if key else {}
        request = urllib.request.Request(f"http://127.0.0.1:{BASE_PORT + 2 * index + 1}{path}", body, headers)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return json.load(response)

    def get_state(self, index: int) -> str | None:
        try:
            return str(self.send_request(index, "/v1/status")["state"])
        except OSError:
            return None

    def start_nodes(self, *indexes: int) -> None:
        for index in indexes:
            self.processes[index] = subprocess.Popen([self.binary, "run", "--config", f"node-000{index}/nuhaven.toml"])
        expected = {"ready"} if len(self.processes) == 2 else {"recovering", "cut_off"}
        wait_until(lambda: all(self.get_state(index) in expected for index in self.processes))

    def stop_nodes(self, *indexes: int) -> None:
        for process in map(self.processes.pop, indexes):
            process.terminate()
            process.wait()

    def publish_text(self, index: int, text: str, expected_state: str, query: str = "") -> None:
        timeout_ms = 50_000 if expected_state == "saved" else 300
        path = f"/v1/messages?queue=true&timeout_ms={timeout_ms}&{query}"
        self.receipts[text] = receipt = self.send_request(index, path, text.encode(), text)
        if receipt["state"] != expected_state:
            raise RuntimeError(f"update {text!r} has the state {receipt['state']}, expected {expected_state}")

    def set_size_limit(self, old_mib: int, new_mib: int) -> None:
        for path in Path().glob("node-*/nuhaven.toml"):
            path.write_text(path.read_text().replace(f"max_size_mib = {old_mib}", f"max_size_mib = {new_mib}"))


def write_history(network: Network) -> None:
    network.set_size_limit(0, 1)
    network.start_nodes(0, 1)
    network.publish_text(0, "pruned", "saved")
    network.publish_text(1, "pruned at node 1", "saved")
    network.publish_text(1, "current", "saved", "subject=road/9")
    for _ in range(40):
        network.send_request(1, "/v1/messages?timeout_ms=50000", bytes(65536))
    network.stop_nodes(0, 1)
    network.set_size_limit(1, 0)
    network.start_nodes(0, 1)
    network.stop_nodes(1)
    network.publish_text(0, "carried", "pending")
    network.run_command("roster budget roster.bin --messages-per-second 9000")
    network.run_command("roster sign roster.bin --key testnet-authority.key --yes")
    network.run_command("roster apply roster.bin --config node-0000/nuhaven.toml")
    network.start_nodes(1)
    network.publish_text(0, "carried", "saved")
    network.publish_text(0, "saved", "saved")
    Path("checkpoint.json").write_text(json.dumps(network.send_request(0, "/v1/checkpoint"), indent=1) + "\n")
    network.publish_text(0, "after cursor", "saved")
    network.stop_nodes(1)
    network.publish_text(0, "pending", "pending")
    network.stop_nodes(0)
    network.start_nodes(0)
    network.publish_text(0, "queued", "queued", f"link={network.receipts['pending']['outbox_id']}")
    Path("receipts.json").write_text(json.dumps(network.receipts, indent=1) + "\n")


def main() -> None:
    binary, output_directory = (Path(argument).resolve() for argument in sys.argv[1:])
    # It fails for an existing fixture, which must never change.
    output_directory.mkdir()
    with tempfile.TemporaryDirectory() as work_directory:
        os.chdir(work_directory)
        network = Network(binary)
        try:
            write_history(network)
        finally:
            network.stop_nodes(*network.processes)
        for index in range(2):
            source, destination = Path(f"node-000{index}"), output_directory / f"node-{index}"
            shutil.copytree(source / "data", destination / "data", ignore=shutil.ignore_patterns("space.reserve"))
            shutil.copy(source / "node.key", destination)
        shutil.copy("node-0000/nuhaven.toml", output_directory / "node-0")
        for name in ["checkpoint.json", "receipts.json", "roster.bin", "testnet-authority.key"]:
            shutil.copy(name, output_directory)


if __name__ == "__main__":
    main()
