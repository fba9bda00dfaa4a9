"""Checkpoints, verification and the examples."""

import contextlib
import itertools
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import unittest
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from local_federation import REPOSITORY, Node, run_command, start_federation, wait_until
from nuhaven import Client, Delivery, Error, Filter, NodeError, Subscription, Update, VerificationError

FILTER = Filter(subjects=["order/*"])


def read_texts(subscription: Subscription, record_count: int) -> list[str | None]:
    records = [subscription.poll_record(60) for _ in range(record_count)]
    return [record.text if isinstance(record, Delivery) else repr(record) for record in records]


@contextlib.contextmanager
def serve_lines(lines: list[str]) -> Iterator[str]:
    """Yield the URL of a mock node whose every delivery stream has `lines`."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + "".join(f"{line}\n" for line in lines).encode())

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


class SubscriptionTest(unittest.TestCase):
    nodes: list[Node]
    empty_checkpoint: str

    @classmethod
    def setUpClass(cls) -> None:
        stack = contextlib.ExitStack()
        cls.addClassCleanup(stack.close)
        cls.nodes = stack.enter_context(start_federation(2))
        cls.empty_checkpoint = cls.nodes[0].client.get_checkpoint()
        updates = [Update(text, subject=f"{kind}/{text}") for text in "abcd" for kind in ("order", "other")]
        cls.nodes[0].client.publish_batch(updates, timeout=60)

    def setUp(self) -> None:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.checkpoint_file = Path(directory.name) / "subscribe.checkpoint"

    def open_subscription(self, index: int, filter: Filter = FILTER) -> Subscription:
        return Subscription(self.nodes[index].client, filter, checkpoint_file=self.checkpoint_file)

    def test_file_omits_only_the_record_whose_handler_has_failed(self) -> None:
        with self.assertRaises(KeyError), self.open_subscription(0) as subscription:
            self.assertEqual(read_texts(subscription, 2), ["a", "b"])
            raise KeyError
        with self.open_subscription(1) as subscription:
            self.assertEqual(read_texts(subscription, 1), ["b"])
        options = ["--checkpoint", str(self.checkpoint_file), "--subject=order/*", "--limit=1", "--json"]
        record = json.loads(run_command("subscribe", "--config", self.nodes[0].config_file, *options))
        self.assertEqual(record["subject"], "order/c")
        with self.open_subscription(1) as subscription:
            self.assertEqual((read_texts(subscription, 1), subscription.poll_record(0.2)), (["d"], None))

    def test_file_refuses_a_second_subscriber_a_wider_filter_and_other_content(self) -> None:
        with self.open_subscription(0) as subscription:
            read_texts(subscription, 1)
            self.assertRaisesRegex(Error, "another subscriber", self.open_subscription, 1)
        self.assertRaisesRegex(ValueError, "outside its filter", self.open_subscription, 0, Filter())
        self.checkpoint_file.write_text("")
        self.assertRaisesRegex(ValueError, "checkpoint is invalid", self.open_subscription, 0)

    def test_node_of_another_federation_refuses_the_checkpoint(self) -> None:
        with start_federation(1) as (node,), self.assertRaises(NodeError) as raised:
            node.client.publish("exercise", timeout=60)
            Subscription(node.client, checkpoint=self.empty_checkpoint).poll_record(60)
        self.assertEqual(raised.exception.code, "foreign_checkpoint")

    def test_node_that_alters_a_record_is_left(self) -> None:
        node = self.nodes[0]
        lines = run_command("history", "--config", node.config_file, "--subject=order/*", "--header", "--json").split(
            "\n"
        )
        altered = json.dumps(json.loads(lines[1]) | {"payload": "eA=="})
        with serve_lines([lines[0], altered, lines[2]]) as url:
            mock = Client(url, "token", roster_file=node.roster_file)
            with Subscription(mock, FILTER, checkpoint=self.empty_checkpoint) as subscription:
                self.assertEqual(read_texts(subscription, 1), ["a"])
                for _ in range(2):
                    self.assertRaisesRegex(VerificationError, "payload", subscription.poll_record, 60)
                checkpoint = subscription.checkpoint
            subscription = Subscription([mock, node.client], FILTER, checkpoint=checkpoint)
            with subscription, self.assertLogs("nuhaven") as logs:
                self.assertEqual(read_texts(subscription, 3), ["b", "c", "d"])
        self.assertRegex(logs.output[0], f"{url}: record .* is not verified")

    def test_node_that_sends_a_malformed_record_is_left(self) -> None:
        node = self.nodes[0]
        output = run_command("history", "--config", node.config_file, "--subject=order/*", "--header", "--json")
        first, second, *_ = map(json.loads, output.splitlines())
        without_payload = {name: value for name, value in second.items() if name != "payload"}
        for malformed, roster_file in itertools.product(
            [without_payload, second | {"delivered_at": "never"}], [node.roster_file, None]
        ):
            with serve_lines([json.dumps(first), json.dumps(malformed)]) as url:
                mock = Client(url, "token", roster_file=roster_file)
                with Subscription(mock, FILTER, checkpoint=self.empty_checkpoint) as subscription:
                    self.assertEqual(read_texts(subscription, 1), ["a"])
                    for _ in range(2):
                        self.assertRaises(VerificationError, subscription.poll_record, 60)
                    checkpoint = subscription.checkpoint
                subscription = Subscription([mock, node.client], FILTER, checkpoint=checkpoint)
                with subscription, self.assertLogs("nuhaven"):
                    self.assertEqual(read_texts(subscription, 3), ["b", "c", "d"])

    def test_poll_without_a_timeout_returns_every_record_that_has_arrived(self) -> None:
        output = run_command("history", "--config", self.nodes[0].config_file, "--subject=order/*", "--json")
        heartbeats = [json.dumps({"heartbeat": {"state": "ready", "lag_ms": 0}})] * 50
        with serve_lines([line for record in output.splitlines() for line in [record, *heartbeats]]) as url:
            subscription = Subscription(Client(url, "token"), FILTER, checkpoint=self.empty_checkpoint)
            with subscription:
                # The mock writes its whole response at once.
                self.assertEqual(read_texts(subscription, 1), ["a"])
                records = [subscription.poll_record(0) for _ in range(3)]
        self.assertEqual([isinstance(record, Delivery) and record.text for record in records], ["b", "c", "d"])

    def test_filter_that_the_node_refuses_is_not_stored(self) -> None:
        self.checkpoint_file.write_text(self.empty_checkpoint)
        with self.assertRaises(NodeError), self.open_subscription(0, Filter(senders=["node-000"])) as subscription:
            subscription.poll_record(60)
        options = ["--config", self.nodes[0].config_file, "--checkpoint", str(self.checkpoint_file)]
        for confirmations in [[], ["--confirmations=1"]]:
            arguments = ["subscribe", "--sender=node-000", *options, *confirmations]
            self.assertRaises(subprocess.CalledProcessError, run_command, *arguments)
        with self.open_subscription(0) as subscription:
            self.assertEqual(read_texts(subscription, 1), ["a"])

    def test_message_is_verified_by_its_outbox_id(self) -> None:
        receipt = self.nodes[0].client.publish("by outbox id", timeout=60)
        self.assertEqual(self.nodes[0].client.get_message(receipt.outbox_id).id, receipt.id)

    def run_example_subscriber(self, seq: int | None) -> str:
        """Interrupt the example once its checkpoint has `seq`, and return its output."""
        node, directory = self.nodes[0], self.checkpoint_file.parent
        command = [
            sys.executable,
            *map(str, [REPOSITORY / "examples/subscribe.py", node.roster_file, node.url, node.token_file]),
        ]
        with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
            try:
                wait_until("the record is handled", lambda: str(seq) in self.checkpoint_file.read_text())
                process.send_signal(signal.SIGINT)
                output, errors = process.communicate(timeout=60)
            finally:
                process.kill()
        self.assertIn(b"KeyboardInterrupt", errors)
        return output.decode()

    def test_examples_continue_after_an_interrupt(self) -> None:
        # A background job ignores SIGINT, and so would the example. A handler is not inherited.
        self.addCleanup(signal.signal, signal.SIGINT, signal.signal(signal.SIGINT, signal.default_int_handler))
        node = self.nodes[0]
        self.checkpoint_file.write_text(node.client.get_checkpoint())
        environment = os.environ | {"NUHAVEN_TOKEN": node.token_file.read_text()}
        command = [sys.executable, str(REPOSITORY / "examples/publish.py"), node.url]
        for text in ["closed\x1b", "open\u2028for ambulances"]:
            message_id, _ = subprocess.check_output(command, input=text, env=environment, text=True).split()
            output = self.run_example_subscriber(node.client.get_message(message_id).seq)
            self.assertEqual(output, f"{('node-0000', text)!r}\n")
