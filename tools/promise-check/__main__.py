"""Records client traffic while nodes fail, and has nuhaven-oracle and the feature rules judge the record."""

import argparse
import json
import subprocess
import sys
from pathlib import Path

from promise_check.connection import Connection
from promise_check.coverage import check_coverage
from promise_check.features.history import load_history
from promise_check.features.rules import judge_features
from promise_check.federation import ROSTER_CHANGES, change_roster, load_nodes, prepare_federation, start_node
from promise_check.local import DEFAULT_FAULT_KINDS, LOCAL_FAULT_KINDS, run_local
from promise_check.partitions import is_in_namespace, run_in_namespace
from promise_check.publishers import Workload
from promise_check.record import FAULT_KINDS, Fault, parse_fault, write_schedule
from promise_check.recorder import record_history

DEFAULT_ORACLE = Path(__file__).resolve().parents[2] / "target/release/nuhaven-oracle"


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="promise-check", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    prepare = commands.add_parser("prepare", help="write a relocatable federation directory")
    start = commands.add_parser("start", help="launch one host's nodes in the background")
    record = commands.add_parser("record", help="run clients against all nodes and record their traffic")
    check = commands.add_parser("check", help="evaluate a record; exit with 1 on a violation, 2 if it is invalid")
    local = commands.add_parser("local", help="prepare, start, record with faults and check, on loopback")
    sign = commands.add_parser("sign-roster", help="add the next roster version to a federation directory")
    apply = commands.add_parser("apply-roster", help="send a roster version to one running node")
    for command in (prepare, start, sign, local):
        command.add_argument("--binary", type=Path, required=True, help="the nuhaven executable")
    for command in (prepare, start, record, sign, apply):
        command.add_argument("--federation", type=Path, required=True, help="the federation directory")
    for command in (record, check, local):
        command.add_argument("--record", type=Path, required=True, help="the record directory")
    for command in (prepare, local):
        command.add_argument("--base-port", type=int, default=9400, help="each node uses two ports from here up")
        command.add_argument("--joining-nodes", type=int, default=0, help="nodes that the first roster lacks")
        command.add_argument("--observers", type=int, default=0, help="how many members of that roster are observers")
        command.add_argument("--mtu", type=int, default=1280)
        command.add_argument(
            "--retention-mib",
            type=int,
            nargs="+",
            default=[0],
            help="assigned to the nodes in turn; 0 is the default size",
        )
    for command in (start, apply):
        command.add_argument("--roster-version", type=int, default=1)
        command.add_argument("--host", required=True, help="a name in --hosts")
    sign.add_argument("--change", choices=ROSTER_CHANGES, required=True)
    sign.add_argument("--member", required=True)
    for command in (record, local):
        command.add_argument("--duration", type=float, default=130, help="seconds of publishing")
        command.add_argument("--rate", type=float, default=300, help="messages per second, over all nodes")
        command.add_argument("--max-payload-size", type=int, default=65536)
        command.add_argument("--no-first-attempt", action="store_true", help="for nodes of release 0.6.0 or earlier")
        command.add_argument("--python-package", action="store_true", help="also use the installed package nuhaven")
        command.add_argument("--seed", type=int, default=1)
    record.add_argument("--binary", type=Path, help="the nuhaven executable, to also run its client commands")
    for command in (record, check, local):
        command.add_argument("--no-features", action="store_true", help="for nodes of release 0.7.0 or earlier")
    prepare.add_argument("--hosts", nargs="+", required=True, help="host names or IPv4 addresses")
    prepare.add_argument("--nodes-per-host", type=int, default=3)
    prepare.add_argument("--listen-address", default="0.0.0.0")
    start.add_argument("--data-directory", type=Path, required=True)
    start.add_argument("--log-directory", type=Path, required=True)
    check.add_argument(
        "--fault",
        action="append",
        default=[],
        metavar="KIND:START:END:TARGETS",
        help=f"KIND is one of {', '.join(FAULT_KINDS)}; Unix seconds; comma-separated hosts or nodes, or 'all'",
    )
    check.add_argument("--fault-file", type=Path, help="one --fault value per line")
    local.add_argument("--upgrade-from", type=Path, help="an earlier executable for the first third of --duration")
    local.add_argument("--next-binary", type=Path, help="the executable that the fault kind switch upgrades a node to")
    local.add_argument("--nodes", type=int, default=10)
    local.add_argument("--fault-kinds", nargs="*", choices=LOCAL_FAULT_KINDS, default=DEFAULT_FAULT_KINDS)
    local.add_argument("--fault-interval", type=float, default=6, help="mean seconds between faults")
    for command in (check, local):
        command.add_argument("--json", action="store_true", help="print each verdict as one JSON line")
        command.add_argument("--oracle", type=Path, default=DEFAULT_ORACLE, help="the nuhaven-oracle executable")
    return parser


def print_verdict(arguments: argparse.Namespace, faults: list[Fault]) -> int:
    write_schedule(arguments.record, faults)
    check_coverage(arguments.record, faults, load_nodes(arguments.record))
    command = [arguments.oracle, arguments.record, *(["--json"] if arguments.json else [])]
    status = subprocess.run(command, check=False).returncode
    if arguments.no_features:
        return status
    history = load_history(arguments.record, faults)
    verdict = judge_features(history)
    lines = [f"{name}: {count}" for name, count in verdict["counts"].items()]
    lines += [f"{finding['rule']}: {finding['message']}" for finding in verdict["findings"]]
    lines.append(f"feature violations: {verdict['finding_counts']}")
    print(json.dumps(verdict) if arguments.json else "\n".join(lines))
    for observation in history.observations["overtaken_client"]:
        raise ValueError(f"{observation['message']}, so the record lacks a part of that log")
    return max(status, int(bool(verdict["findings"])))


def has_partitions(fault_kinds: list[str]) -> bool:
    return any(kind.endswith("partition") for kind in fault_kinds)


def run_command(arguments: argparse.Namespace) -> int:
    if arguments.command == "prepare":
        hosts = [host for host in arguments.hosts for _ in range(arguments.nodes_per_host)]
        prepare_federation(
            arguments.binary,
            arguments.federation,
            hosts,
            arguments.base_port,
            arguments.mtu,
            arguments.listen_address,
            arguments.retention_mib,
            arguments.joining_nodes,
            arguments.observers,
        )
        print(f"prepared {len(hosts)} nodes in {arguments.federation}")
        return 0
    if arguments.command == "sign-roster":
        version = change_roster(arguments.binary, arguments.federation, arguments.change, arguments.member)
        print(f"signed roster version {version}")
        return 0
    if arguments.command in ("start", "apply-roster"):
        nodes = [node for node in load_nodes(arguments.federation) if node.host == arguments.host]
        if not nodes:
            raise ValueError(f"host {arguments.host!r} has no nodes in {arguments.federation}")
        if arguments.command == "apply-roster":
            Connection(arguments.federation, nodes[0]).apply_roster(arguments.federation, arguments.roster_version)
            return 0
        for node in nodes:
            process = start_node(
                arguments.binary,
                arguments.federation,
                node,
                arguments.data_directory,
                arguments.log_directory,
                arguments.roster_version,
            )
            print(f"{node.name} pid {process.pid}")
        return 0
    if arguments.command == "check":
        lines = arguments.fault + (arguments.fault_file.read_text("utf-8-sig").split() if arguments.fault_file else [])
        return print_verdict(arguments, [parse_fault(line) for line in lines])
    if arguments.command == "local" and not arguments.oracle.is_file():
        raise ValueError(f"--oracle {arguments.oracle} does not exist; run cargo build --release -p nuhaven-oracle")
    if arguments.command == "local" and has_partitions(arguments.fault_kinds) and not is_in_namespace():
        return run_in_namespace([sys.executable, *sys.argv])
    workload = Workload(
        arguments.duration,
        arguments.rate,
        arguments.seed,
        arguments.max_payload_size,
        has_first_attempt=not arguments.no_first_attempt,
        has_features=not arguments.no_features,
        binary=arguments.binary and arguments.binary.resolve(),
        has_package=arguments.python_package,
    )
    arguments.record.mkdir(parents=True)
    if arguments.command == "record":
        record_history(arguments.federation, arguments.record, workload)
        return 0
    return print_verdict(arguments, run_local(arguments, workload))


if __name__ == "__main__":
    try:
        sys.exit(run_command(create_parser().parse_args()))
    except (OSError, ValueError, RuntimeError, subprocess.SubprocessError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
