"""Publishing and reading at one node."""

import contextlib
import os
import socket
import unittest
from datetime import UTC, datetime, timedelta, timezone
from unittest import mock

import msgspec
from local_federation import Node, start_federation, wait_until
from nuhaven import Client, Delivery, Filter, NodeError, PublishError, Update


class PublishingTest(unittest.TestCase):
    nodes: list[Node]
    client: Client

    @classmethod
    def setUpClass(cls) -> None:
        stack = contextlib.ExitStack()
        cls.addClassCleanup(stack.close)
        cls.nodes = stack.enter_context(start_federation(3))
        cls.client = cls.nodes[0].client

    def list_texts(self, subject: str) -> list[str | None]:
        records = self.client.list_history(Filter(subjects=[subject]), limit=1000)
        return [record.text for record in records if isinstance(record, Delivery)]

    def test_attributes_and_links_arrive_verified(self) -> None:
        link = self.client.publish("Route 9 is closed", timeout=60)
        expires = datetime(2040, 1, 1, 5, 30, 0, 1, timezone(timedelta(hours=5)))
        bbox = (150.6, -33.8, 150.8, -33.7)
        update = Update("東京", links=[link.id], subject="road/9", expires=expires, priority="urgent", bbox=bbox)
        receipt = self.client.publish(update, timeout=60)
        record = self.client.get_message(receipt.id)
        self.assertEqual((receipt.state, receipt.seq, receipt.sender), ("saved", record.seq, "node-0000"))
        self.assertEqual(
            (record.text, record.links, record.subject, record.expires, record.priority, record.bbox),
            ("東京", (link.id,), "road/9", expires, "urgent", bbox),
        )
        self.assertEqual(self.client.list_history(Filter(near=(-33.75, 150.7, 10), min_priority="urgent")), [record])
        self.assertEqual(self.client.list_history(Filter(near=(0, 0, 10), min_priority="urgent")), [])

    def test_text_that_names_another_encoding_arrives_unchanged(self) -> None:
        for encoding, content_type, expected_type in [
            ("ISO-8859-1", "text/xml", "text/xml; charset=utf-8"),
            ("ISO-8859-1", 'text/xml;Charset="latin1"; a=b', "text/xml; charset=utf-8; a=b"),
            ("UTF-8", "text/xml", "text/xml"),
        ]:
            text = f"<?xml version='1.0' encoding='{encoding}'?><a>Überflutung</a>"
            record = self.client.get_message(
                self.client.publish(Update(text, content_type=content_type), timeout=60).id
            )
            self.assertEqual((record.text, record.content_type), (text, expected_type))

    def test_large_payload_is_compressed_and_binary_has_no_text(self) -> None:
        content = b"\xff\x00" * 200_000
        record = self.client.get_message(self.client.publish(content, timeout=60).id)
        self.assertEqual((record.payload_encoding, record.content == content, record.text), ("gzip", True, None))
        self.assertIsNone(msgspec.structs.replace(record, payload=record.payload[:-1]).content)
        with self.assertRaisesRegex(PublishError, "exceeds max_payload_size"):
            self.client.publish(os.urandom(70_000))

    def test_text_follows_any_content_type_without_an_exception(self) -> None:
        for content_type, payload, expected in [
            ("text/plain;charset=Shift_JIS", b"\x93\x8c\x8b\x9e", "東京"),
            ("text/plain;charset*=a;charset*0=b", "東".encode(), "東"),
            ("text/plain;charset=iso-2022-jp-2", b"\x1b.J\x1bNA\xff", None),
        ]:
            receipt = self.client.publish(Update(payload, content_type=content_type), timeout=60)
            record = self.client.get_message(receipt.id)
            self.assertEqual((record.content_type, record.content, record.text), (content_type, payload, expected))

    def test_proxy_variables_are_ignored(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as proxy:
            proxy.setblocking(False)
            url = f"http://127.0.0.1:{proxy.getsockname()[1]}"
            with mock.patch.dict(os.environ, http_proxy=url, HTTP_PROXY=url, ALL_PROXY=url, no_proxy="", NO_PROXY=""):
                Client(self.nodes[0].url, token_file=self.nodes[0].token_file).publish("direct", timeout=60)
            self.assertRaises(BlockingIOError, proxy.accept)

    def test_key_returns_the_same_update_or_refuses_other_content(self) -> None:
        update = Update("a", idempotency_key="k", first_attempt=datetime.now(UTC))
        self.assertEqual(self.client.publish(update, timeout=60), self.client.publish(update, timeout=60))
        with self.assertRaises(PublishError) as raised:
            self.client.publish(Update("b", idempotency_key="k"))
        error = raised.exception
        self.assertEqual((error.code, error.is_transient, error.is_outcome_unknown), ("key_reused", False, False))

    def test_batch_stops_at_an_invalid_update_and_continues_with_the_remaining_ones(self) -> None:
        updates = [Update(text, subject="beds") for text in "abc"]
        updates[1].expires = datetime(2040, 1, 1)
        with self.assertRaisesRegex(PublishError, "update 1: expires") as raised:
            self.client.publish_batch(updates, timeout=60)
        self.assertEqual((len(raised.exception.receipts), self.list_texts("beds")), (1, ["a"]))
        raised.exception.remaining[0].expires = None
        for _ in range(2):
            self.client.publish_batch(raised.exception.remaining, timeout=60)
        self.assertEqual(self.list_texts("beds"), ["a", "b", "c"])

    def test_state_has_the_latest_update_of_each_subject_nearby(self) -> None:
        changes = [("a", 10, "closed"), ("b", 10, "closed"), ("c", 50, "closed"), ("a", 10, "one lane")]
        updates = [Update(text, subject=f"bridge/{name}", bbox=(west, 0, west + 1, 1)) for name, west, text in changes]
        self.client.publish_batch([*updates, Update(subject="bridge/b", cancel=True)], timeout=60)
        entries = self.client.get_state(Filter(subjects=["bridge/*"], near=(0.5, 10.5, 30_000)))
        self.assertEqual([(entry.subject, entry.text) for entry in entries], [("bridge/a", "one lane")])

    def test_receipts_name_every_member(self) -> None:
        message_id, names = self.client.publish("Evacuate", timeout=60).id, ["node-0000", "node-0001", "node-0002"]
        wait_until("every member has it", lambda: self.client.get_receipts(message_id).delivered == names)

    def test_invalid_arguments_name_their_cause(self) -> None:
        node = self.nodes[0]
        with self.assertRaisesRegex(ValueError, "unencrypted"):
            Client("http://node.invalid:7001", "token")
        with self.assertRaisesRegex(ValueError, "roster_file is refused"):
            Client(node.url, "token", roster_file=node.config_file)
        with self.assertRaisesRegex(ValueError, "update 1: bbox"):
            self.client.publish_batch([Update("a", subject="invalid"), Update(bbox=(0, 0, 1, 91))])
        self.assertEqual(self.list_texts("invalid"), [])
        with self.assertRaisesRegex(TypeError, "single payload"):
            self.client.publish_batch("text")
        with self.assertRaisesRegex(ValueError, "filter is invalid"):
            self.client.list_history(Filter(subjects="road/*"))
        with self.assertRaises(NodeError) as raised:
            Client(node.url, "wrong").get_status()
        self.assertEqual(raised.exception.code, "invalid_token")

    def test_forked_process_uses_the_client_of_its_parent_with_its_own_keys(self) -> None:
        # The child draws other random numbers first, so a few keys would not overlap.
        updates = [Update("alive", subject="fork")] * 100
        self.client.publish_batch(updates, timeout=60)
        if (process_id := os.fork()) == 0:
            try:
                self.client.publish_batch(updates, timeout=60)
            finally:
                os._exit(0)
        os.waitpid(process_id, 0)
        self.client.publish_batch(updates, timeout=60)
        self.assertEqual(self.list_texts("fork"), ["alive"] * 300)
