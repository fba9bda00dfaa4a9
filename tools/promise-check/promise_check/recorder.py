"""Runs one client process per node, waits for the nodes to converge, and reads their final logs."""

import json
import multiprocessing
import os
import random
import shutil
import sys
import threading
import time
import traceback
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from multiprocessing.synchronize import Event
from pathlib import Path

from .clients import POLL_INTERVAL_SECONDS, NodeClients
from .connection import Connection
from .federation import MANIFEST_NAME, load_nodes
from .history import EventWriter
from .saturation import record_load
from .timing import GAP_TIMEOUT_SECONDS

PUBLISHERS_PER_NODE = 24
CHECKPOINT_CLIENT_COUNT = 3
CONVERGENCE_TIMEOUT_SECONDS = GAP_TIMEOUT_SECONDS + 30
# Longer than the totality limit plus the latency limit, so an undelivered message is overdue at the final read.
QUIESCENCE_SECONDS = 8


@dataclass(frozen=True)
class Workload:
    duration: float
    rate: float
    seed: int
    # The Unix time until which the nodes run an earlier release.
    upgrade_time: float = 0

    def __post_init__(self) -> None:
        if self.duration <= 0 or self.rate <= 0:
            raise ValueError(f"duration {self.duration} and rate {self.rate} must be positive")


def wait_until(condition: Callable[[], bool], timeout: float) -> bool:
    deadline = time.time() + timeout
    while not condition():
        if time.time() > deadline:
            return False
        time.sleep(2 * POLL_INTERVAL_SECONDS)
    return True


def start_thread(function: Callable[[], None]) -> threading.Thread:
    thread = threading.Thread(target=function, daemon=True)
    thread.start()
    return thread


def abort_process(failure: threading.ExceptHookArgs) -> None:
    """A failed client thread invalidates the record."""
    traceback.print_exception(failure.exc_value)
    os._exit(2)


def run_clients(
    federation: Path, directory: Path, node_index: int, workload: Workload, federation_id: str, converged: Event
) -> None:
    threading.excepthook = abort_process
    nodes = load_nodes(federation)
    node = nodes[node_index]
    writer = EventWriter(directory / f"{node.name}.jsonl")
    clients = NodeClients(federation, node, writer, workload.upgrade_time)
    start_thread(clients.follow_cursor)
    start_thread(clients.run_prober)
    if node_index < CHECKPOINT_CLIENT_COUNT:
        generator = random.Random(f"{workload.seed} {node.name}")
        start_thread(partial(clients.follow_checkpoint, f"checkpoint-{node_index}", nodes, federation_id, generator))
    # Senders have the weights 1, 2 and 3 in turn.
    weights = [1 + index % 3 for index in range(len(nodes))]
    rate = workload.rate * weights[node_index] / sum(weights) / PUBLISHERS_PER_NODE
    end_time = time.time() + workload.duration
    start_thread(partial(record_load, writer, node.name, end_time))
    generators = [random.Random(f"{workload.seed} {node.name} {index}") for index in range(PUBLISHERS_PER_NODE)]
    for thread in [start_thread(partial(clients.run_publisher, generator, rate, end_time)) for generator in generators]:
        thread.join()
    converged.wait()
    clients.read_final_log()
    clients.read_outbox()
    wait_until(clients.have_subscribers_caught_up, 20)
    clients.stopped.set()
    # The lock stays held so that the daemon threads cannot write to the closed file.
    writer.lock.acquire()
    writer.file.close()
    # A normal exit runs OPENSSL_cleanup, which frees the state of daemon threads that are still running or exiting.
    os._exit(0)


def wait_for_convergence(connections: list[Connection]) -> bool:
    """Waits until all nodes have reported one unchanged checkpoint for QUIESCENCE_SECONDS."""
    previous_checkpoints: set[str] = set()
    change_time = time.time()

    def has_converged() -> bool:
        nonlocal previous_checkpoints, change_time
        checkpoints = {
            json.dumps(connection.send_request("/v1/checkpoint").body.get("checkpoint")) for connection in connections
        }
        if checkpoints != previous_checkpoints or len(checkpoints) > 1 or "null" in checkpoints:
            previous_checkpoints, change_time = checkpoints, time.time()
        return time.time() - change_time > QUIESCENCE_SECONDS

    return wait_until(has_converged, CONVERGENCE_TIMEOUT_SECONDS)


def record_history(
    federation: Path, directory: Path, workload: Workload, inject_faults: Callable[[float], None] | None = None
) -> None:
    """`inject_faults` runs during the workload and receives its end time."""
    connections = [Connection(federation, node) for node in load_nodes(federation)]
    shutil.copy(federation / MANIFEST_NAME, directory)

    def list_unready_nodes() -> list[str]:
        statuses = {connection.node.name: connection.send_request("/v1/status").body for connection in connections}
        return [name for name, status in statuses.items() if status.get("state") != "ready"]

    if not wait_until(lambda: not list_unready_nodes(), CONVERGENCE_TIMEOUT_SECONDS):
        raise RuntimeError(f"nodes {list_unready_nodes()} are not ready after {CONVERGENCE_TIMEOUT_SECONDS} s")
    checkpoint = connections[0].send_request("/v1/checkpoint").body["checkpoint"]
    if checkpoint["last_seen"]:
        raise RuntimeError("the federation already has deliveries; start all nodes with an empty --data-directory")
    context = multiprocessing.get_context("spawn")
    converged = context.Event()
    processes = [
        context.Process(
            target=run_clients,
            args=(federation, directory, index, workload, checkpoint["federation"], converged),
            daemon=True,
        )
        for index in range(len(connections))
    ]
    for process in processes:
        process.start()
    end_time = time.time() + workload.duration
    print(f"publishing from {time.time():.1f} to {end_time:.1f}", file=sys.stderr)
    if inject_faults:
        inject_faults(end_time)
    time.sleep(max(0, end_time - time.time()))
    if not wait_for_convergence(connections):
        print(f"checkpoints did not converge within {CONVERGENCE_TIMEOUT_SECONDS} s", file=sys.stderr)
    if not all(process.is_alive() for process in processes):
        raise RuntimeError("a client process exited before the final read, so the record is incomplete")
    converged.set()
    for process in processes:
        process.join()
        if process.exitcode:
            raise RuntimeError(f"a client process exited with status {process.exitcode}, so the record is incomplete")
