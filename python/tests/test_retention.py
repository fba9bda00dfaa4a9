"""A node that prunes its log and its idempotency keys."""

import contextlib
import re
import unittest
from datetime import UTC, datetime
from pathlib import Path

from local_federation import Node, start_federation, wait_until
from nuhaven import Delivery, Gap, NodeError, PublishError, Subscription, Update

# Their keys exceed the share of a log of 1 MiB.
UPDATE_COUNT = 8000


def limit_retention(directory: Path) -> None:
    config_file = directory / "node-0000/nuhaven.toml"
    config_file.write_text(re.sub(r"(?m)^max_size_mib = .*", "max_size_mib = 1", config_file.read_text()))


class RetentionTest(unittest.TestCase):
    node: Node
    empty_checkpoint: str
    end_checkpoint: str
    first_update: Update

    @classmethod
    def setUpClass(cls) -> None:
        stack = contextlib.ExitStack()
        cls.addClassCleanup(stack.close)
        (cls.node,) = stack.enter_context(start_federation(1, limit_retention))
        client = cls.node.client
        cls.empty_checkpoint = client.get_checkpoint()
        cls.first_update = Update("0", idempotency_key="first", first_attempt=datetime.now(UTC))
        client.publish_batch([cls.first_update, *map(str, range(1, UPDATE_COUNT))], timeout=60)
        cls.end_checkpoint = client.get_checkpoint()
        wait_until("the log is pruned", lambda: len(client.list_history(limit=UPDATE_COUNT)) < UPDATE_COUNT)

    def test_pruned_records_are_an_error_or_with_accept_gap_a_gap(self) -> None:
        subscription = Subscription(self.node.client, checkpoint=self.empty_checkpoint)
        with subscription, self.assertRaises(NodeError) as raised:
            subscription.poll_record(60)
        self.assertEqual(raised.exception.code, "pruned")

        index, gap_count = 0, 0
        with Subscription(self.node.client, checkpoint=self.empty_checkpoint, accept_gap=True) as subscription:
            while index < UPDATE_COUNT:
                record = subscription.poll_record(60)
                if isinstance(record, Gap):
                    index, gap_count = index + record.last_seq - record.first_seq + 1, gap_count + 1
                else:
                    assert isinstance(record, Delivery), record
                    self.assertEqual(record.text, str(index))
                    index += 1
        self.assertTrue(index == UPDATE_COUNT and gap_count > 0, (index, gap_count))

    def test_retry_of_a_forgotten_key_publishes_nothing(self) -> None:
        def is_refused() -> bool:
            try:
                self.node.client.publish(self.first_update, timeout=60)
            except PublishError as error:
                fields = (error.code, error.is_transient, error.is_outcome_unknown)
                self.assertEqual(fields, ("outcome_unknown", False, True))
                return True
            return False

        wait_until("the key has expired", is_refused)
        # A log of 1 MiB may retain no record by now. A checkpoint also counts the pruned ones.
        self.assertEqual(self.node.client.get_checkpoint(), self.end_checkpoint)
