"""Measure how long an urgent update takes to a filtered `subscribe --confirmations 2` behind a slow link.

The federation runs at peak, and one of the three listed nodes lies. All three share the link, which is a token bucket
on the loopback device of a new network namespace. It needs `unshare`, `ip` and `tc`, and root or user namespaces.

Usage: NUHAVEN_BINARY=target/release/nuhaven python python/tests/benchmark_confirmations.py --help
"""

import argparse
import contextlib
import itertools
import json
import multiprocessing
import os
import random
import subprocess
import sys
import threading
import time
from collections.abc import Iterable
from pathlib import Path
from urllib.parse import urlsplit

from local_federation import BINARY, TIMEOUT_SECONDS, Node, start_federation, wait_until
from lying_proxy import EditLine, start_proxy
from nuhaven import Update

NODE_COUNT = 10
PUBLISHER_COUNT = 6
LOAD_INTERVAL_SECONDS = 0.05
URGENT_INTERVAL_SECONDS = 0.25
CREW_AREA, OTHER_AREA = (151.1, -33.9, 151.3, -33.8), (115.8, -32.0, 115.9, -31.9)


def is_record(line: bytes) -> bool:
    return b'"signature"' in line


def flood_link(line: bytes) -> Iterable[bytes]:
    """Replace the first record by as many heartbeats as the link takes."""
    return itertools.repeat(b'{"heartbeat":{"state":"ready","lag_ms":0}}\n' * 100) if is_record(line) else [line]


LIES: dict[str, EditLine] = {
    "omit": lambda line: [] if is_record(line) else [line],
    "alter": lambda line: [line.replace(b'"subject":"order/', b'"subject":"other/')],
    "flood": flood_link,
}


def limit_link(urls: list[str], mbit: float, queue_ms: int) -> None:
    """Pass everything that the servers at `urls` send through one queue."""
    commands = [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {mbit}mbit quantum 1500",
        f"qdisc add dev lo parent 1:1 tbf rate {mbit}mbit burst 3000 latency {queue_ms}ms",
        *(
            f"filter add dev lo parent 1: u32 match ip protocol 6 0xff match ip sport {urlsplit(url).port} 0xffff flowid 1:1"
            for url in urls
        ),
    ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def publish_load(node: Node, rate: float, seconds: float, seed: int) -> None:
    """Publish 80% of 1 KiB, 17% of 2 to 16 KiB and 3% of 64 KiB, each with a subject. One in 1,000 is near the crew."""
    generator, start = random.Random(seed), time.monotonic()
    published_count = 0
    while (elapsed := time.monotonic() - start) < seconds:
        count = int(elapsed * rate) - published_count
        sizes = generator.choices([1024, generator.randint(2048, 16_384), 65_536], [80, 17, 3], k=count)
        updates = (
            Update(
                generator.randbytes(size),
                subject=f"gauge/{generator.randrange(1000)}",
                bbox=CREW_AREA if generator.random() < 0.001 else OTHER_AREA,
            )
            for size in sizes
        )
        node.client.publish_batch(updates, wait=False)
        published_count += count
        time.sleep(LOAD_INTERVAL_SECONDS)
    assert published_count >= 0.98 * rate * seconds, f"only {published_count} updates were published"


def measure_latencies(nodes: list[Node], urls: list[str], seconds: float) -> list[float]:
    """Return the sorted times from each call of `publish` at a loaded node to the subscriber's output."""
    arguments: list[str | Path] = [BINARY, "subscribe", "--json", "--confirmations=2", "--last=0"]
    for url, node in zip(urls, nodes[-3:], strict=True):
        arguments += ["--api", url, "--token-file", node.token_file]
    start_times: dict[str, float] = {}
    end_times: dict[str, float] = {}
    with subprocess.Popen([*arguments, "--near=-33.87,151.21,50000"], stdout=subprocess.PIPE) as subscriber:

        def read_records() -> None:
            for line in subscriber.stdout or []:
                end_times[json.loads(line)["subject"]] = time.monotonic()

        def publish_order(subject: str) -> bool:
            start_times[subject] = time.monotonic()
            order = Update(os.urandom(1024), subject=subject, priority="urgent", bbox=CREW_AREA)
            nodes[0].client.publish_batch([order], wait=False)
            time.sleep(URGENT_INTERVAL_SECONDS)
            return bool(end_times)

        threading.Thread(target=read_records, daemon=True).start()
        try:
            wait_until("the subscriber prints records", lambda: publish_order("order/first"))
            subjects = [f"order/{index}" for index in range(int(seconds / URGENT_INTERVAL_SECONDS))]
            for subject in subjects:
                publish_order(subject)
            wait_until("the subscriber has every order", lambda: all(subject in end_times for subject in subjects))
        finally:
            subscriber.kill()
    return sorted(end_times[subject] - start_times[subject] for subject in subjects)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lie", choices=LIES, default="omit")
    parser.add_argument("--rate", type=float, default=2000, help="updates per second of the federation")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--mbit", type=float, default=2)
    parser.add_argument("--queue-ms", type=int, default=400, help="the link's buffer")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.in_namespace:
        os.execvp("unshare", ["unshare", "--net", "--map-root-user", sys.executable, *sys.argv, "--in-namespace"])
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
    with contextlib.ExitStack() as stack:
        nodes = stack.enter_context(start_federation(NODE_COUNT))
        publishers = [
            multiprocessing.get_context("fork").Process(
                target=publish_load, args=(node, options.rate / PUBLISHER_COUNT, 1.2 * options.seconds + 3, seed)
            )
            for seed, node in enumerate(nodes[:PUBLISHER_COUNT])
        ]
        for publisher in publishers:
            publisher.start()
        urls = [stack.enter_context(start_proxy(nodes[-3].url, LIES[options.lie])), nodes[-2].url, nodes[-1].url]
        limit_link(urls, options.mbit, options.queue_ms)
        latencies = measure_latencies(nodes, urls, options.seconds)
        is_loaded = all(publisher.is_alive() for publisher in publishers)
        for publisher in publishers:
            publisher.join(TIMEOUT_SECONDS)
        assert is_loaded and all(publisher.exitcode == 0 for publisher in publishers), "the load was not sustained"
    median_ms, max_ms = (round(1000 * latencies[index]) for index in (len(latencies) // 2, -1))
    print(f"{options.lie}: {len(latencies)} urgent updates, median {median_ms} ms, maximum {max_ms} ms")


if __name__ == "__main__":
    main()
