"""Runs one client process per node, waits for the nodes to converge, and reads their final logs."""

import multiprocessing
import os
import random
import shutil
import sys
import threading
import time
import traceback
from collections.abc import Callable
from functools import partial
from multiprocessing.synchronize import Event
from pathlib import Path

from .connection import Connection
from .features import subscribers as commands
from .features.batches import BatchPublisher
from .features.history import FEATURES_DIRECTORY
from .features.queries import Queries
from .federation import MANIFEST_NAME, get_applied_version, list_members, load_keys, load_nodes
from .publishers import Publishers, Workload
from .readers import POLL_INTERVAL_SECONDS, Readers
from .record import RecordWriter, write_run

PUBLISHERS_PER_NODE = 24
CHECKPOINT_CLIENT_COUNT = 3
# The share of a node's rate that it gets in batches.
BATCH_SHARE = 0.2
CONVERGENCE_TIMEOUT_SECONDS = 90
# Longer than the totality limit plus the latency limit, so an undelivered message is overdue at the final read.
QUIESCENCE_SECONDS = 8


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


def start_feature_clients(
    publishers: Publishers, readers: Readers, directory: Path, batch_rate: float, end_time: float
) -> tuple[list[threading.Thread], list[threading.Thread]]:
    """Returns the threads that publish, and the subscribers. The first node has `subscribe`, the second the package."""
    node, workload = publishers.node, publishers.workload

    def create_generator(name: str) -> random.Random:
        return random.Random(f"{workload.seed} {node.name} {name}")

    queries = Queries(readers, publishers.entry_ids)
    for function in (queries.run_queries, queries.run_surveys, queries.run_follower):
        start_thread(partial(function, create_generator(function.__name__)))
    publish_batches = BatchPublisher(publishers, readers.feature_writer, create_generator("batches")).run_publisher
    subscribers = []
    if workload.binary and node.name in load_keys(readers.federation, 1):
        follower = partial(commands.run_state_follower, readers, workload.binary, directory, create_generator("state"))
        subscribers.append(start_thread(follower))
    if node.index == 0 and workload.binary:
        for name in commands.SUBSCRIBERS:
            arguments = (name, readers, workload.binary, directory, create_generator(name))
            subscribers.append(start_thread(partial(commands.run_subscriber, *arguments)))
    if node.index == 1 and workload.has_package:
        from .features import package

        publish_batches = partial(package.run_publisher, publishers, readers, create_generator("batches"))
        subscribers.append(start_thread(partial(package.run_subscriber, readers, create_generator("package"))))
    return [start_thread(partial(publish_batches, batch_rate, end_time))], subscribers


def run_clients(federation: Path, directory: Path, node_index: int, workload: Workload, converged: Event) -> None:
    threading.excepthook = abort_process
    nodes = load_nodes(federation)
    node = nodes[node_index]
    writer = RecordWriter(directory / f"{node.name}.jsonl")
    publishers = Publishers(federation, node, writer, workload, any(node.retention_mib for node in nodes))
    feature_writer = RecordWriter(directory / FEATURES_DIRECTORY / f"{node.name}.jsonl")
    readers = Readers(federation, node, writer, feature_writer, workload.upgrade_time, publishers.delivered_ids)
    start_thread(readers.follow_cursor)
    start_thread(readers.run_prober)
    follow_checkpoint = partial(readers.follow_checkpoint, random.Random(f"{workload.seed} {node.name}"))
    subscribers = [start_thread(follow_checkpoint)] if node_index < CHECKPOINT_CLIENT_COUNT else []
    # Senders have the weights 1, 2 and 3 in turn. The members of the first roster share the rate.
    weights = [1 + index % 3 for index in range(len(nodes))]
    rate = workload.rate * weights[node_index] / sum(weights[: len(load_keys(federation, 1))])
    end_time = time.time() + workload.duration
    threads: list[threading.Thread] = []
    if workload.has_features:
        threads, feature_subscribers = start_feature_clients(
            publishers, readers, directory / FEATURES_DIRECTORY, rate * BATCH_SHARE, end_time
        )
        subscribers += feature_subscribers
        rate *= 1 - BATCH_SHARE
    for index in range(PUBLISHERS_PER_NODE):
        generator = random.Random(f"{workload.seed} {node.name} {index}")
        threads.append(start_thread(partial(publishers.run_publisher, generator, rate / PUBLISHERS_PER_NODE, end_time)))
    for thread in threads:
        thread.join()
    converged.wait()
    if not wait_until(readers.has_read_log, CONVERGENCE_TIMEOUT_SECONDS):
        writer.write_violation("totality", f"the cursor client of {node.name} does not reach the end of the log")
    readers.stopped.set()
    for thread in subscribers:
        thread.join()
    if node in list_members(federation):
        publishers.read_outbox()
        if (outcome := readers.read_final_log()) != "complete":
            writer.write_violation("durability", f"the final read of {node.name} ended as {outcome}")
    writer.close_file()
    feature_writer.close_file()
    # A normal exit runs OPENSSL_cleanup, which frees the state of daemon threads that are still running or exiting.
    os._exit(0)


def wait_for_quiescence(connections: list[Connection]) -> bool:
    """Waits until all nodes are ready, and their logs have not grown for QUIESCENCE_SECONDS."""
    previous_cursors: list[str | None] = []
    change_time = time.time()

    def is_quiescent() -> bool:
        nonlocal previous_cursors, change_time
        cursors = [connection.send_request("/v1/checkpoint").body.get("cursor") for connection in connections]
        if cursors != previous_cursors or None in cursors:
            previous_cursors, change_time = cursors, time.time()
        return time.time() - change_time > QUIESCENCE_SECONDS

    return wait_until(is_quiescent, CONVERGENCE_TIMEOUT_SECONDS)


def record_history(
    federation: Path, directory: Path, workload: Workload, inject_faults: Callable[[float], None] | None = None
) -> None:
    """`inject_faults` runs during the workload and receives its end time."""
    connections = [Connection(federation, node) for node in list_members(federation)]
    shutil.copy(federation / MANIFEST_NAME, directory)
    (directory / FEATURES_DIRECTORY).mkdir()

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
            args=(federation, directory, index, workload, converged),
            daemon=True,
        )
        for index in range(len(load_nodes(federation)))
    ]
    start_time = time.time()
    for process in processes:
        process.start()
    end_time = time.time() + workload.duration
    print(f"publishing from {time.time():.1f} to {end_time:.1f}", file=sys.stderr)
    if inject_faults:
        inject_faults(end_time)
    time.sleep(max(0, end_time - time.time()))
    connections = [Connection(federation, node) for node in list_members(federation)]
    writer = RecordWriter(directory / "operator.jsonl")
    with writer.file:
        if not wait_for_quiescence(connections):
            writer.write_violation("liveness", f"the logs still change after {CONVERGENCE_TIMEOUT_SECONDS} s")
        for connection in connections:
            status = connection.send_request("/v1/status").body
            actual = (status.get("state"), status.get("roster_version"))
            if actual != ("ready", get_applied_version(federation)):
                writer.write_violation("liveness", f"{connection.node.name} ends with the state and roster {actual}")
    write_run(federation, directory, start_time, time.time(), workload.upgrade_time)
    if not all(process.is_alive() for process in processes):
        raise RuntimeError("a client process exited before the final read, so the record is incomplete")
    converged.set()
    for process in processes:
        process.join()
        if process.exitcode:
            raise RuntimeError(f"a client process exited with status {process.exitcode}, so the record is incomplete")
