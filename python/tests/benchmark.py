"""Measure one publisher and one subscriber on a loopback federation, and check every update's order.

Usage: NUHAVEN_BINARY=target/release/nuhaven python python/tests/benchmark.py --help
"""

import argparse
import os
import time
from pathlib import Path

from local_federation import run_command, start_federation
from nuhaven import Client, Delivery, Subscription, Update


def raise_limits(directory: Path, rate: int, size: int) -> None:
    """Give the federation a budget of `rate` updates of `size` bytes per second."""
    roster_file = directory / "roster.bin"
    rates = [f"--messages-per-second={rate}", f"--bytes-per-second={rate * (size + 400)}"]
    run_command("roster", "budget", roster_file, *rates)
    run_command("roster", "sign", "--yes", roster_file, "--key", directory / "testnet-authority.key")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--count", type=int, default=100_000)
    parser.add_argument("--size", type=int, default=1024)
    parser.add_argument("--budget", type=int, help="updates per second; by default the testnet's budget stays")
    parser.add_argument("--no-wait", action="store_true", help="wait for `saved` only at the last update")
    options = parser.parse_args()
    payloads = [os.urandom(options.size) for _ in range(options.count)]

    def edit_directory(directory: Path) -> None:
        if options.budget:
            raise_limits(directory, options.budget, options.size)

    with start_federation(options.nodes, edit_directory) as nodes:
        start, start_cpu = time.monotonic(), time.process_time()

        def print_rate(name: str) -> None:
            nonlocal start, start_cpu
            rate, cpu_seconds = options.count / (time.monotonic() - start), time.process_time() - start_cpu
            print(f"{name}: {rate:.0f} updates/s, {cpu_seconds / options.count * 1e6:.1f} us of client CPU each")
            start, start_cpu = time.monotonic(), time.process_time()

        client = nodes[0].client
        client.publish_batch(map(Update, payloads[:-1]), timeout=60, wait=not options.no_wait)
        assert client.publish(payloads[-1], timeout=60).state == "saved"
        print_rate("published until saved")
        for name, roster_file in [("read", None), ("read and verified", nodes[-1].roster_file)]:
            with Subscription(
                Client(nodes[-1].url, token_file=nodes[-1].token_file, roster_file=roster_file)
            ) as records:
                for payload, record in zip(payloads, records, strict=False):
                    assert isinstance(record, Delivery) and record.payload == payload
            print_rate(name)


if __name__ == "__main__":
    main()
