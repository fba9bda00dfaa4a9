"""Partitions nodes on loopback with nftables, in a network namespace of their own. It needs root."""

import os
import subprocess

from .federation import Node

NAMESPACE_PREFIX = "promise-check-"


def is_in_namespace() -> bool:
    result = subprocess.run(["ip", "netns", "identify"], capture_output=True, text=True, check=True)
    return result.stdout.startswith(NAMESPACE_PREFIX)


def run_in_namespace(command: list[str]) -> int:
    name = f"{NAMESPACE_PREFIX}{os.getpid()}"
    subprocess.run(["ip", "netns", "add", name], check=True)
    try:
        subprocess.run(["ip", "-n", name, "link", "set", "lo", "up"], check=True)
        return subprocess.run(["ip", "netns", "exec", name, *command], check=False).returncode
    finally:
        subprocess.run(["ip", "netns", "delete", name], check=True)


def set_partition(nodes: list[Node]) -> None:
    """Drops the peer datagrams between `nodes` and all others, in place of the last partition."""
    ports = f"{{ {', '.join(str(node.peer_port) for node in nodes)} }}"
    rules = (
        f"udp sport {ports} udp dport != {ports} drop; udp sport != {ports} udp dport {ports} drop;" if nodes else ""
    )
    chain = f"chain input {{ type filter hook input priority 0; {rules} }}"
    script = f"table ip partition\ndelete table ip partition\ntable ip partition {{\n{chain}\n}}\n"
    subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)
