"""A federation of node processes on loopback. NUHAVEN_BINARY selects another binary than the debug build."""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Self

import nuhaven

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = os.environ.get("NUHAVEN_BINARY", str(REPOSITORY / "target/debug/nuhaven"))
TIMEOUT_SECONDS = 90
PORT_BLOCK_SIZE = 100


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {TIMEOUT_SECONDS} s while waiting until {description}")
        time.sleep(0.02)


def run_command(*arguments: str | Path) -> str:
    """Run `nuhaven` with `arguments`, and return its output."""
    try:
        return subprocess.run([BINARY, *arguments], check=True, capture_output=True, text=True, timeout=90).stdout
    except subprocess.CalledProcessError as error:
        error.add_note(error.stderr)
        raise


class BackgroundCommand:
    """`nuhaven` with `arguments`, which runs until the end of a `with` statement."""

    def __init__(self, *arguments: str | Path) -> None:
        self._directory = tempfile.TemporaryDirectory()
        self._output_file, self._error_file = (Path(self._directory.name, name) for name in ("stdout", "stderr"))
        with self._output_file.open("wb") as output, self._error_file.open("wb") as errors:
            self._process = subprocess.Popen([BINARY, *arguments], stdout=output, stderr=errors)

    def read_records(self) -> list[dict[str, Any]]:
        """Return the complete JSON lines so far."""
        assert self._process.poll() is None, self.read_errors()
        return [json.loads(line) for line in self._output_file.read_bytes().split(b"\n")[:-1]]

    def read_errors(self) -> str:
        return self._error_file.read_text()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._process.kill()
        self._process.wait()
        self._directory.cleanup()


class Node:
    def __init__(self, url: str, config_file: Path, roster_file: Path) -> None:
        self.url, self.config_file, self.roster_file = url, config_file, roster_file
        self.token_file = config_file.with_name("publish.token")
        self.client = nuhaven.Client(url, token_file=self.token_file, roster_file=roster_file)
        self._process: subprocess.Popen[bytes] | None = None

    def start_process(self) -> None:
        with self.config_file.with_name("node.log").open("ab") as log_file:
            self._process = subprocess.Popen([BINARY, "run", "--config", self.config_file], stderr=log_file)

    def kill_process(self) -> None:
        if self._process is not None:
            self._process.kill()
            self._process.wait()

    def restart_process(self) -> None:
        self.kill_process()
        self.start_process()

    def remove_data(self) -> None:
        shutil.rmtree(self.config_file.with_name("data"))

    def run_client(self, *arguments: str | Path) -> str:
        return run_command(*arguments, "--config", self.config_file)

    def count_unsaved(self) -> int:
        return int(json.loads(self.run_client("status", "--json"))["buffers"]["outbox_messages"])

    def is_answering(self) -> bool:
        with contextlib.suppress(nuhaven.NodeError):
            return bool(self.client.get_status())
        return False

    def is_ready(self) -> bool:
        try:
            return self.client.get_status().state == "ready"
        except nuhaven.NodeError:
            return False


@contextlib.contextmanager
def start_federation(node_count: int, edit_directory: Callable[[Path], None] = lambda _: None) -> Iterator[list[Node]]:
    """Yield ready nodes. `edit_directory` is called before they start."""
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "testnet"
        base_port = reserve_ports(stack)
        run_command("testnet", "--init-only", f"--nodes={node_count}", f"--base-port={base_port}", "--dir", directory)
        edit_directory(directory)
        entries = json.loads((directory / "testnet.json").read_text())["nodes"]
        nodes = [Node(entry["api"], Path(entry["config"]), directory / "roster.bin") for entry in entries]
        for node in nodes:
            stack.callback(node.kill_process)
            node.start_process()
        wait_until("every node is ready", lambda: all(node.is_ready() for node in nodes))
        yield nodes


def add_member(stack: contextlib.ExitStack, nodes: list[Node], name: str, *, is_observer: bool = False) -> Node:
    """Enroll a member in the running federation of `nodes`, and start its node."""
    roster_file, port = nodes[0].roster_file, reserve_ports(stack)
    directory, peer_address, api_address = roster_file.with_name(name), f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}"
    output = run_command("init", "--json", "--dir", directory, "--listen", peer_address, "--api-listen", api_address)
    role_option = "--role=observer" if is_observer else f"--address={peer_address}"
    run_command(
        "roster", "add", roster_file, "--name", name, "--public-key", json.loads(output)["public_key"], role_option
    )
    run_command("roster", "sign", "--yes", roster_file, "--key", roster_file.with_name("testnet-authority.key"))
    nodes[0].run_client("roster", "apply", roster_file)
    shutil.copy(roster_file, directory)
    node = Node(f"http://{api_address}", directory / "nuhaven.toml", roster_file)
    stack.callback(node.kill_process)
    node.start_process()
    return node


def reserve_ports(stack: contextlib.ExitStack) -> int:
    """Return the first port of a block below the ephemeral range. Nodes use that port only for UDP."""
    for base_port in range(30_000, 32_000, PORT_BLOCK_SIZE):
        with contextlib.suppress(OSError):
            stack.enter_context(socket.create_server(("127.0.0.1", base_port)))
            return base_port
    raise OSError("no free port block")
