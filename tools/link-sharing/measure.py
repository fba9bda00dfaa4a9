#!/usr/bin/env python3
"""Measures how one transport session and one kernel TCP flow share a link.

The link is a tail-drop queue and a delay between two TUN devices, each in a new network namespace.
Needs root, unshare, nsenter and ip, and the `bulk_transfer` example of nuhaven-net.
"""

import argparse
import contextlib
import fcntl
import os
import select
import socket
import struct
import subprocess
import sys
import time
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field

SENDER_IP, RECEIVER_IP, PORT = "10.99.0.1", "10.99.0.2", 7000
TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
BYTES_PER_MBIT = 125_000


@dataclass
class Direction:
    output_device: int
    idle_time: float = 0.0
    packets: deque[tuple[float, bytes]] = field(default_factory=deque)
    packet_count: int = 0
    drop_count: int = 0


@contextlib.contextmanager
def create_host(name: str, ip: str) -> Iterator[tuple[list[str], int]]:
    """Yields the command prefix that enters a new network namespace, and the descriptor of its TUN device."""
    command = ["unshare", "--net", "sh", "-c", "echo; cat"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as owner:
        assert owner.stdout is not None
        owner.stdout.readline()
        device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN_WITHOUT_HEADER))
        prefix = ["nsenter", f"--target={owner.pid}", "--net"]
        subprocess.run(["ip", "link", "set", "dev", name, "netns", str(owner.pid)], check=True)
        subprocess.run([*prefix, "ip", "address", "add", f"{ip}/24", "dev", name], check=True)
        subprocess.run([*prefix, "ip", "link", "set", "dev", name, "up"], check=True)
        yield prefix, device


def send_tcp(arguments: argparse.Namespace) -> None:
    with socket.create_server((SENDER_IP, PORT)) as listener:
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, arguments.algorithm.encode())
        print(flush=True)
        with listener.accept()[0] as connection, contextlib.suppress(ConnectionError):
            while True:
                connection.sendall(bytes(65536))


def receive_tcp(arguments: argparse.Namespace) -> None:
    byte_count, deadline = 0, time.monotonic() + arguments.seconds
    with socket.create_connection((SENDER_IP, PORT)) as connection:
        while time.monotonic() < deadline:
            byte_count += len(connection.recv(65536))
    print(f"{byte_count / BYTES_PER_MBIT / arguments.seconds:.1f}")


def forward_packets(directions: dict[int, Direction], arguments: argparse.Namespace) -> None:
    """Forwards for 100 ms. The keys of `directions` are the input devices."""
    deadline = time.monotonic() + 0.1
    while (now := time.monotonic()) < deadline:
        for direction in directions.values():
            while direction.packets and direction.packets[0][0] <= now:
                os.write(direction.output_device, direction.packets.popleft()[1])
        due_time = min([deadline, *(direction.packets[0][0] for direction in directions.values() if direction.packets)])
        for device in select.select(list(directions), [], [], due_time - now)[0]:
            direction, packet, now = directions[device], os.read(device, 2048), time.monotonic()
            end = max(now, direction.idle_time) + len(packet) / (arguments.mbit * BYTES_PER_MBIT)
            direction.packet_count += 1
            if end > now + arguments.queue_ms / 1000:
                direction.drop_count += 1
            else:
                direction.idle_time = end
                direction.packets.append((end + arguments.round_trip_ms / 2000, packet))


def measure_shares(arguments: argparse.Namespace) -> None:
    with contextlib.ExitStack() as stack:

        def start_process(command: list[str]) -> subprocess.Popen[str]:
            process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
            stack.callback(process.kill)
            return process

        sender, sender_device = stack.enter_context(create_host("sender", SENDER_IP))
        receiver, receiver_device = stack.enter_context(create_host("receiver", RECEIVER_IP))
        directions = {sender_device: Direction(receiver_device), receiver_device: Direction(sender_device)}
        script = [sys.executable, *sys.argv]
        options = [f"{SENDER_IP}:{PORT}", f"{RECEIVER_IP}:{PORT}", str(arguments.seconds)]
        tcp_sender = start_process([*sender, *script, "--role=tcp-sender"])
        assert tcp_sender.stdout is not None
        tcp_sender.stdout.readline()
        receivers = [
            start_process([*receiver, arguments.binary, "receiver", *options]),
            start_process([*receiver, *script, "--role=tcp-receiver"]),
        ]
        start_process([*sender, arguments.binary, "sender", *options])
        while any(process.poll() is None for process in receivers):
            forward_packets(directions, arguments)
        session_mbit, tcp_mbit = (process.communicate()[0].strip() for process in receivers)
        drop_rate = directions[sender_device].drop_count / directions[sender_device].packet_count
        print(f"session {session_mbit} Mbit/s, {arguments.algorithm} {tcp_mbit} Mbit/s, drop_rate {drop_rate:.3f}")


def main() -> None:
    roles = {"link": measure_shares, "tcp-sender": send_tcp, "tcp-receiver": receive_tcp}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="path of the bulk_transfer example")
    parser.add_argument("--algorithm", default="cubic", help="TCP congestion control")
    parser.add_argument("--mbit", type=float, default=20)
    parser.add_argument("--round-trip-ms", type=float, default=80)
    parser.add_argument("--queue-ms", type=float, default=100)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--role", choices=roles, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.role is None:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--role=link"])
    roles[arguments.role](arguments)


if __name__ == "__main__":
    main()
