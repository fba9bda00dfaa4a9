"""Measures one benchmark with nuhaven-harness, and prints one JSON line per run."""

import argparse
import json
import subprocess
import sys
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from itertools import product
from pathlib import Path
from typing import Any

Report = dict[str, Any]

MAX_P99_MS = 2000
OVERLOAD_FACTOR = 4
# The capacity search ends when the lowest failed rate is within this factor of the highest sustained one.
SEARCH_RESOLUTION = 1.15
SEARCH_SECONDS = 8
MIN_RATE = 10
# A rate is sustained if the goodput is at least this share of it.
MIN_SUSTAINED_SHARE = 0.95
# Goodput is compared from this second on, when the first deliveries have arrived.
FIRST_STEADY_SECOND = 3
REPEAT_COUNT = 3
SYSTEMS = ("nuhaven", "iroh-gossip", "gossipsub")
# With a smaller active view, the overlay of iroh-gossip splits.
ACTIVE_VIEW_SIZE_BY_NODE_COUNT = {50: 5, 100: 7}


@dataclass(frozen=True)
class Options:
    harness: Path
    peers: Path
    seed: int
    duration: int
    capacity: int | None
    harness_arguments: list[str]

    def run_harness(self, command: str) -> Report:
        """Returns the report, which a run with violations also prints."""
        arguments = [str(self.harness), *command.split(), f"--seed={self.seed}", "--json", *self.harness_arguments]
        result = subprocess.run(arguments, stdout=subprocess.PIPE, text=True, check=False)
        if not result.stdout:
            sys.exit(f"{' '.join(arguments)} printed no report and exited with status {result.returncode}")
        report: Report = json.loads(result.stdout)
        return report | {"command": " ".join(arguments[1:])}

    def run_peers(self, command: str, node_count: int) -> None:
        """Runs nuhaven-peers, which prints its own reports."""
        if not self.peers.is_file():
            sys.exit(f"--peers {self.peers} does not exist; build it with `cargo build --release` in peers/")
        command += (
            f" --nodes {node_count} --duration {self.duration} --seed {self.seed}"
            f" --active-view-size {ACTIVE_VIEW_SIZE_BY_NODE_COUNT[node_count]}"
        )
        arguments = [*command.split(), f"--harness={self.harness}", "--", *self.harness_arguments]
        subprocess.run([self.peers, *arguments], check=True)


def print_figures(report: Report, **figures: object) -> None:
    names = (
        "command published delivered delivered_everywhere violation_counts goodput_per_second worst_second_p99_ms "
        "steady_goodput quiet_sender_p99_ms cpu_cores cpu_us_per_delivery max_rss_mb udp_drops host_cpu_percent "
        "ingress_ratio max_egress_ratio vote_bytes_per_second"
    )
    common = {name: report[name] for name in names.split() if name in report}
    print(json.dumps(common | {"p99_ms": report["latency_ms"]["p99"]} | figures), flush=True)


def count_seconds_to_target(report: Report, first_second: int) -> int | None:
    """Returns the seconds from first_second until every later second has a p99 within the target, or None."""
    by_second = report["p99_ms_by_second"][first_second:]
    count = max((index + 1 for index, p99 in enumerate(by_second) if (p99 or 0) > MAX_P99_MS), default=0)
    return count if count < len(by_second) else None


def measure_starved_node(options: Options) -> None:
    command = f"bench-node --duration {options.duration}"
    unlimited = options.run_harness(command)
    print_figures(unlimited)
    if "engine_following_starts" in unlimited["counters_per_second"] or unlimited["latency_ms"]["p99"] > MAX_P99_MS:
        sys.exit("the node fell behind without a limit, so cpu_cores is not that of a voter; use a less busy machine")
    for cpu_share in (0.6, 0.45):
        report = options.run_harness(f"{command} --cpu-limit {cpu_share * unlimited['cpu_cores']:.3f}")
        print_figures(report, cpu_share=cpu_share)


def find_capacity(rate: int, is_sustained: Callable[[int], bool]) -> int:
    """Doubles the rate until a run fails, then bisects."""
    sustained_rate, failed_rate = 0, None
    while failed_rate is None or failed_rate > sustained_rate * SEARCH_RESOLUTION:
        if rate < MIN_RATE:
            sys.exit(f"no rate of at least {MIN_RATE} messages/s is sustained")
        if is_sustained(rate):
            sustained_rate = rate
        else:
            failed_rate = rate
        rate = 2 * rate if failed_rate is None else (sustained_rate + failed_rate) // 2
    return sustained_rate


def measure_overload(limit: str, start_rate: int, options: Options) -> None:
    def run_rate(rate: int, duration: int, drain_seconds: int) -> Report:
        # A reply waits for its links, which would lower the offered load.
        report = options.run_harness(
            f"run --nodes 20 --quiet-senders 5 --reply-fraction 0 {limit} --rate {rate} --duration {duration} "
            f"--drain-timeout {drain_seconds} --verify-timeout 2"
        )
        steady_count = sum(report["goodput_by_second"][FIRST_STEADY_SECOND:duration])
        return report | {"steady_goodput": round(steady_count / (duration - FIRST_STEADY_SECOND), 1)}

    def is_sustained(rate: int) -> bool:
        report = run_rate(rate, SEARCH_SECONDS, 0)
        print(f"offered {rate} messages/s, goodput {report['steady_goodput']}", file=sys.stderr)
        return bool(report["steady_goodput"] >= MIN_SUSTAINED_SHARE * rate)

    capacity = options.capacity or find_capacity(start_rate, is_sustained)
    reference = run_rate(capacity, options.duration, 10)
    print_figures(reference)
    overload = run_rate(OVERLOAD_FACTOR * capacity, options.duration, 10)
    # A reference run that collapses must not raise the ratio.
    reference_goodput = max(reference["steady_goodput"], MIN_SUSTAINED_SHARE * capacity)
    print_figures(overload, goodput_ratio=round(overload["steady_goodput"] / reference_goodput, 3))


def measure_step(options: Options) -> None:
    report = options.run_harness(
        f"run --nodes 20 --network wan --byzantine 0.2 --rate 2000 --duration {options.duration}"
    )
    stages = {name: stage and stage["p99"] for name, stage in report["stage_ms"].items()}
    print_figures(report, stage_p99_ms=stages, p99_ms_by_second=report["p99_ms_by_second"])


def measure_default_member(options: Options) -> None:
    command = "run --nodes 10 --network wan --quotas default --senders 1 --payload-size 1024 --reply-fraction 0"
    for rate in (200, 1000):
        print_figures(options.run_harness(f"{command} --rate {rate} --duration {options.duration} --drain-timeout 5"))


def measure_burst(options: Options) -> None:
    burst_start, burst_end = 2, 7
    report = options.run_harness(
        f"run --nodes 20 --network wan --rate 500 --burst-rate 10000 --burst-at {burst_start} "
        f"--burst-duration {burst_end - burst_start} --duration {options.duration}"
    )
    print_figures(report, seconds_back_to_2_s=count_seconds_to_target(report, burst_end))


def measure_satellites(options: Options) -> None:
    command = f"run --nodes 40 --network wan --byzantine 0.2 --satellite 0.05 --duration {options.duration}"
    for load in ("--rate 100", "--rate 100 --burst-rate 1000 --burst-at 2", "--rate 2000"):
        report = options.run_harness(f"{command} {load} --drain-timeout {8 * options.duration}")
        print_figures(report, satellite_p99_ms=report["satellite_latency_ms"]["p99"])


def measure_catch_up(rate: int, outage_seconds: int, load_seconds_after_outage: int, options: Options) -> None:
    outage_start, link_mbit = 3, 200
    scenario = (
        f"--nodes 20 --network wan --link-mbit {link_mbit} --byzantine 0.2 --rate {rate} --faults crash "
        f"--fault-at {outage_start} --fault-duration {outage_seconds} "
        f"--duration {outage_start + outage_seconds + load_seconds_after_outage}"
    )
    plan, report = options.run_harness(f"plan {scenario}"), options.run_harness(f"run {scenario} --drain-timeout 30")
    # The backlog counts as payload bytes, and the live traffic as wire bytes.
    payload_rate = plan["payload_bytes"] / plan["duration_seconds"]
    spare_rate = link_mbit * 1e6 / 8 - payload_rate * report["ingress_ratio"]
    catch_up_rate = payload_rate * outage_seconds / (report["max_recovery_ms"] / 1000)
    print_figures(
        report, max_recovery_ms=report["max_recovery_ms"], spare_link_share=round(catch_up_rate / spare_rate, 3)
    )


def measure_highest_rate(options: Options) -> None:
    def is_sustained(rate: int) -> bool:
        report = options.run_harness(
            f"run --nodes 20 --network wan --byzantine 0.2 --payload-size 1024 --rate {rate} "
            f"--duration {options.duration} --verify-timeout 2"
        )
        print_figures(report, rate=rate)
        return not report["violations"] and report["latency_ms"]["p99"] <= MAX_P99_MS

    print(json.dumps({"highest_rate": find_capacity(6000, is_sustained)}))


def measure_node_counts(options: Options) -> None:
    for _, node_count in product(range(REPEAT_COUNT), (300, 1000, 3000, 5000)):
        report = options.run_harness(f"bench-node --nodes {node_count} --duration {options.duration}")
        print_figures(report, nodes=node_count)


def measure_peer_cpu(options: Options) -> None:
    for index, node_count, system in product(range(REPEAT_COUNT), ACTIVE_VIEW_SIZE_BY_NODE_COUNT, SYSTEMS):
        replace(options, seed=options.seed + index).run_peers(f"run --system {system} --rate 1000", node_count)


def measure_peer_rates(options: Options) -> None:
    for node_count in ACTIVE_VIEW_SIZE_BY_NODE_COUNT:
        options.run_peers(f"sweep --start-rate {100_000 // node_count}", node_count)


def measure_baseline(options: Options) -> None:
    """Uses only options that the harness of the `baseline` tag has."""
    command = f"run --network wan --byzantine 0.2 --duration {options.duration} --drain-timeout 8 --verify-timeout 4"
    for size in ("--nodes 50 --rate 2000", "--nodes 300 --rate 100"):
        print_figures(options.run_harness(f"{command} {size}"))


BENCHMARKS: dict[str, Callable[[Options], None]] = {
    "starved-node": measure_starved_node,
    "overload-cpu": partial(measure_overload, "--cpu-limit 0.08", 800),
    "overload-link": partial(measure_overload, "--network wan --link-mbit 20", 200),
    "overload-disk": partial(measure_overload, "--disk-limit 2000000", 300),
    "step": measure_step,
    "default-member": measure_default_member,
    "burst": measure_burst,
    "satellite": measure_satellites,
    "catch-up-peak": partial(measure_catch_up, 2000, 4, 10),
    "catch-up-small": partial(measure_catch_up, 10, 60, 6),
    "catch-up-large": partial(measure_catch_up, 1000, 30, 25),
    "highest-rate": measure_highest_rate,
    "node-count": measure_node_counts,
    "peers-cpu": measure_peer_cpu,
    "peers-rate": measure_peer_rates,
    "baseline": measure_baseline,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to the harness.", allow_abbrev=False)
    parser.add_argument("benchmark", choices=BENCHMARKS)
    parser.add_argument("--harness", type=Path, default=Path("target/release/nuhaven-harness"))
    parser.add_argument("--peers", type=Path, default=Path("peers/target/release/nuhaven-peers"))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=int, default=20, help="seconds of load in each run (default: 20)")
    parser.add_argument("--capacity", type=int, help="messages/s; skips the search of an overload benchmark")
    arguments, harness_arguments = parser.parse_known_args()
    if not arguments.harness.is_file():
        parser.error(f"--harness {arguments.harness} does not exist; build it with `cargo build --release`")
    if arguments.duration < SEARCH_SECONDS:
        parser.error(f"--duration {arguments.duration} must be at least {SEARCH_SECONDS}")
    harness, peers = arguments.harness.absolute(), arguments.peers.absolute()
    options = Options(harness, peers, arguments.seed, arguments.duration, arguments.capacity, harness_arguments)
    BENCHMARKS[arguments.benchmark](options)


if __name__ == "__main__":
    main()
