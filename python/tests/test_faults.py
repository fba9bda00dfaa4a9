"""Batches and subscriptions while nodes are killed."""

import contextlib
import unittest
from concurrent.futures import ThreadPoolExecutor, wait

from local_federation import TIMEOUT_SECONDS, add_member, start_federation, wait_until
from nuhaven import Delivery, NodeError, PublishError, Subscription, Update

# More than one request holds.
UPDATE_COUNT = 9000


class FaultTest(unittest.TestCase):
    def test_state_follower_waits_for_a_stopped_node_to_serve_a_roster(self) -> None:
        with start_federation(4) as nodes, contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
            client = nodes[0].client
            client.publish(Update("closed", subject="road/8"), timeout=TIMEOUT_SECONDS)
            add_member(stack, nodes, "observer", is_observer=True)
            wait_until("roster version 2", lambda: client.get_status().roster_version == 2)
            client.publish(Update("closed", subject="road/9"), timeout=TIMEOUT_SECONDS)
            entries = client.follow_state()
            self.assertEqual(next(entries).subject, "road/8")
            nodes[0].kill_process()
            second_entry = executor.submit(next, entries)
            self.assertFalse(wait([second_entry], timeout=1).done)
            nodes[0].start_process()
            self.assertEqual(second_entry.result(TIMEOUT_SECONDS).subject, "road/9")

    def test_incomplete_state_is_marked_and_logged(self) -> None:
        with start_federation(4) as nodes:
            self.assertFalse(nodes[0].client.get_state().is_incomplete)
            for node in nodes[1:]:
                node.kill_process()
            with self.assertLogs("nuhaven", "WARNING") as logs:
                wait_until("an incomplete state", lambda: nodes[0].client.get_state(provisional=True).is_incomplete)
            self.assertIn("current state is incomplete", logs.output[0])

    def test_updates_arrive_once_and_in_order_while_the_nodes_of_publisher_and_subscriber_are_killed(self) -> None:
        texts = [str(index) for index in range(UPDATE_COUNT)]
        received: list[tuple[str | None, str]] = []
        with start_federation(10) as nodes, ThreadPoolExecutor() as executor:
            publishing = executor.submit(nodes[0].client.publish_batch, texts, timeout=TIMEOUT_SECONDS)
            checkpoint = None
            # Each subscription starts at node 1. Node 0 is killed during the first request, which waits for all its updates.
            for kill_count, end_count, victim in [(1, 2000, nodes[0]), (3000, UPDATE_COUNT, nodes[1])]:
                with Subscription([nodes[1].client, nodes[2].client], checkpoint=checkpoint) as subscription:
                    while len(received) < end_count:
                        record = subscription.poll_record(TIMEOUT_SECONDS)
                        assert isinstance(record, Delivery), record
                        received.append((record.text, record.id))
                        if len(received) == kill_count:
                            victim.kill_process()
                            if victim is nodes[0]:
                                self.assertFalse(publishing.done())
                                victim.start_process()
                    checkpoint = subscription.checkpoint
            expected = [(text, receipt.id) for text, receipt in zip(texts, publishing.result(), strict=True)]
            self.assertTrue(received == expected, "the records differ from the receipts")
            with Subscription(nodes[3].client, checkpoint=checkpoint) as subscription:
                last = nodes[0].client.publish("last", timeout=TIMEOUT_SECONDS)
                self.assertEqual(subscription.poll_record(TIMEOUT_SECONDS), nodes[3].client.get_message(last.id))
            self.assertEqual(nodes[0].client.get_receipts(last.id).unreachable, ["node-0001"])

    def test_error_after_a_lost_response_has_what_a_retry_needs(self) -> None:
        with start_federation(2) as (node, other_node), ThreadPoolExecutor() as executor:
            other_node.kill_process()
            publishing = executor.submit(node.client.publish_batch, ["a", "b"], timeout=5)
            wait_until("both are pending", lambda: node.count_unsaved() == 2)
            node.kill_process()
            error = publishing.exception()
            assert isinstance(error, PublishError), error
            self.assertTrue(error.is_outcome_unknown and all(update.first_attempt for update in error.remaining))
            with self.assertRaises(PublishError) as raised:
                node.client.publish_batch(error.remaining, timeout=0.1)
            self.assertTrue(raised.exception.is_outcome_unknown)

            node.start_process()
            other_node.start_process()
            receipts = node.client.publish_batch([*error.remaining, "c"], timeout=TIMEOUT_SECONDS)
            self.assertEqual(node.client.list_history(), [node.client.get_message(receipt.id) for receipt in receipts])

    def test_history_of_a_wiped_node_is_not_silently_empty(self) -> None:
        with start_federation(2) as (node, other_node):
            other_node.client.publish("Route 9 is closed", timeout=TIMEOUT_SECONDS)
            node.kill_process()
            other_node.kill_process()
            node.remove_data()
            node.start_process()
            wait_until("the node answers", node.is_answering)
            self.assertRaisesRegex(NodeError, "is recovering", node.client.list_history)
            with self.assertLogs("nuhaven"):
                self.assertEqual(node.client.list_history(provisional=True), [])
