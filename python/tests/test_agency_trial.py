"""What an agency's integrator does with one running federation, while its nodes fail.

Every step is a command, a call of the package, or a request of a feed reader or of GDAL.
"""

import contextlib
import json
import random
import re
import subprocess
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import feedparser
import pyogrio.raw
from generated_documents import Point, create_alert, create_fire_map
from local_federation import (
    TIMEOUT_SECONDS,
    BackgroundCommand,
    Node,
    add_member,
    run_command,
    start_federation,
    wait_until,
)
from lying_proxy import start_proxy
from nuhaven import Delivery, Filter, NodeError, Subscription, Update

HOSPITAL: Point = (-33.87, 151.21)
NEAR_HOSPITAL = (*HOSPITAL, 30_000.0)
NEAR_OPTION = "--near=-33.87,151.21,30000"
ALERT_COUNT = 44
FIRE_COUNT = 60
REVISION_COUNT = 80
MARKUP = "<script>alert(1)</script> & Zürich"


def get_center(index: int, nearby_count: int) -> Point:
    """Return a point within 20 km of the hospital for the first `nearby_count` indexes, and else beyond 90 km."""
    if index < nearby_count:
        return HOSPITAL[0] + 0.04 * index, HOSPITAL[1]
    return HOSPITAL[0] + 0.1 * (index % 10), HOSPITAL[1] - 1 - 0.1 * (index // 10)


def limit_retention(directory: Path) -> None:
    for config_file in directory.glob("*/nuhaven.toml"):
        config_file.write_text(re.sub(r"(?m)^max_size_mib = .*", "max_size_mib = 16", config_file.read_text()))


def read_state(node: Node, filter: Filter = Filter()) -> dict[str | None, str] | None:  # noqa: B008
    """Return the ids by subject, or None while the node is down or its state is incomplete."""
    try:
        return {entry.subject: entry.id for entry in node.client.get_state(filter)}
    except NodeError as error:
        assert error.is_transient, error
        return None


class AgencyTrialTest(unittest.TestCase):
    maxDiff = None

    def setUp(self) -> None:
        self.stack = self.enterContext(contextlib.ExitStack())
        self.nodes = self.stack.enter_context(start_federation(7, limit_retention))
        self.warnings, self.fire, self.roads, self.hospital, self.shelter, self.hub, self.police = self.nodes
        self.directory = self.hub.roster_file.parent
        self.expected: dict[str | None, str] = {}
        self.nearby_subjects: set[str | None] = set()

    def test_agencies_do_their_jobs_without_glue_code_while_nodes_fail(self) -> None:
        follower = self.start_command(self.hospital, "state", "--follow", NEAR_OPTION)
        self.publish_alerts_and_maps()
        self.open_feeds()
        self.query_state_and_receipts()
        self.prune_history_while_shelter_is_down()
        self.deploy_crews()
        self.read_through_a_lying_node()
        self.publish_and_subscribe_while_nodes_restart()

        def list_followed_entries() -> dict[str, str]:
            latest = {record["subject"]: record for record in follower.read_records()}
            return {
                subject: record["id"]
                for subject, record in latest.items()
                if not record.get("cancel") and not record.get("leaves_filter")
            }

        wait_until("the follower is current", lambda: list_followed_entries() == self.list_nearby_entries())
        for node in self.nodes:
            self.wait_for_state(node)

    def publish_alerts_and_maps(self) -> None:
        """Job 2: files as the agencies have them, while the publisher's node is killed."""
        for index in range(ALERT_COUNT):
            alert = create_alert(f"a{index}", get_center(index, 2), f"Fire {index} {MARKUP}", is_urgent=index % 11 == 1)
            self.expected[f"cap/warnings@example.org/a{index}"] = self.publish_file(self.warnings, "alert.xml", alert)
        updated, cancelled = (f"cap/warnings@example.org/a{index}" for index in (1, 12))
        update = create_alert("u1", HOSPITAL, "Leave now", is_urgent=True, message_type="Update", reference="a1")
        self.expected[updated] = self.publish_file(self.warnings, "update.cap", update)
        cancellation = create_alert("c12", HOSPITAL, "", is_urgent=False, message_type="Cancel", reference="a12")
        cancellation_id = self.publish_file(self.warnings, "cancel.xml", cancellation)
        self.assertEqual(self.warnings.client.get_message(cancellation_id).links, (self.expected.pop(cancelled),))
        for name, text in [("invalid.cap", update.replace("Immediate", "Soon")), ("invalid.geojson", "notjson")]:
            with self.assertRaises(subprocess.CalledProcessError) as raised:
                self.publish_file(self.warnings, name, text)
            self.assertIn("correct the file", raised.exception.stderr)

        # The last revision of every tenth fire exceeds 64 KiB.
        revisions = [(index, revision) for index in range(FIRE_COUNT) for revision in range(5)]
        revisions += [(0, revision) for revision in range(5, REVISION_COUNT + 1)]
        maps = [
            create_fire_map(
                f"f{index}", get_center(index, 3), revision, 5000 if (index % 10, revision) == (1, 4) else 50
            )
            for index, revision in revisions
        ]
        updates = [Update(text, content_type="application/geo+json", derive=True) for text in maps]
        with ThreadPoolExecutor() as executor:
            publishing = executor.submit(self.fire.client.publish_batch, updates, timeout=TIMEOUT_SECONDS)
            with Subscription(self.hub.client, Filter(subjects=["feature/*"])) as subscription:
                self.assertIsNotNone(subscription.poll_record(TIMEOUT_SECONDS))
            self.fire.restart_process()
            for (index, _), receipt in zip(revisions, publishing.result(), strict=True):
                self.expected[f"feature/f{index}"] = receipt.id
        largest = create_fire_map("f2", get_center(2, 3), 5, 5000)
        self.assertGreater(len(largest), 100_000)
        self.expected["feature/f2"] = self.publish_file(self.fire, "perimeter.geojson", largest)
        self.nearby_subjects |= {"cap/warnings@example.org/a0", updated, "feature/f0", "feature/f1", "feature/f2"}
        self.wait_for_state(self.hospital)
        self.assertEqual(self.hospital.run_client("get", self.expected["feature/f2"], "--payload"), largest)

    def open_feeds(self) -> None:
        """Job 2: a feed reader and GDAL, over HTTP with a password and from the files that the command writes."""
        url = self.hospital.url.replace("//", f"//reader:{self.hospital.token_file.read_text().strip()}@")
        for feed in [f"{url}/v1/feeds/cap.atom", self.hospital.run_client("state", "--feed=atom")]:
            document = feedparser.parse(feed)
            self.assertFalse(document.bozo)
            titles = {entry.title for entry in document.entries}
            self.assertEqual(len(titles), ALERT_COUNT - 1)
            self.assertLessEqual({"Leave now", f"Fire 0 {MARKUP}"}, titles)
        map_file = self.directory / "map.geojson"
        map_file.write_text(self.hospital.run_client("state", "--feed=geojson", NEAR_OPTION))
        sources = [(f"{url}/v1/feeds/current.geojson", self.expected), (map_file, self.list_nearby_entries())]
        for source, expected in sources:
            _, _, geometries, (ids, subjects) = pyogrio.raw.read(source, columns=["message_id", "subject"])
            self.assertEqual(dict(zip(subjects, ids, strict=True)), expected)
            self.assertTrue(all(geometry is not None for geometry in geometries))

    def query_state_and_receipts(self) -> None:
        """Job 3: within 30 km, urgent only, the last of 80 revisions, and who lacks an order."""
        self.assertEqual(read_state(self.hospital, Filter(near=NEAR_HOSPITAL)), self.list_nearby_entries())
        text = self.hospital.run_client("state", NEAR_OPTION)
        self.assertTrue("| Leave now" in text and "| f2" in text and len(text) < 3000, text[:3000])
        lines = self.hospital.run_client("subscribe", "--min-priority=urgent", "--no-follow", "--json").splitlines()
        urgent_names = [json.loads(line)["subject"].rpartition("/")[2] for line in lines]
        self.assertEqual(urgent_names, ["a1", "a12", "a23", "a34", "a1", "a12"])
        (latest,) = self.hospital.client.get_state(Filter(subjects=["feature/f0"]))
        self.assertEqual(json.loads(latest.text or "")["properties"]["revision"], REVISION_COUNT)

        self.shelter.kill_process()
        orders = self.police.client.follow_state(Filter(subjects=["order/*"], min_priority="urgent"))
        order_id = self.publish_text(self.hub, "order/1", "Evacuate zone 3", "--priority=urgent")
        self.assertEqual(next(orders).text, "Evacuate zone 3")
        self.wait_for_state(*(node for node in self.nodes if node is not self.shelter))
        receipts = json.loads(self.hub.run_client("receipts", order_id, "--json"))
        self.assertEqual(
            (len(receipts["delivered"]), receipts["missing"], receipts["unreachable"]), (6, [], ["node-0004"])
        )
        self.police.restart_process()
        self.publish_text(self.hub, "order/1", "Return to zone 3")
        removal = next(orders)
        self.assertEqual((removal.subject, removal.leaves_filter), ("order/1", True))

    def prune_history_while_shelter_is_down(self) -> None:
        """Job 5: a standing closure outlives its record, and a returning, a wiped and a new node get the state."""
        closure_id = self.publish_text(self.roads, "bridge/2", "Closed until further notice")
        self.publish_text(self.roads, "bridge/3", "Closed")
        self.hospital.kill_process()
        self.publish_text(self.roads, "road/9", "Closed")
        self.roads.client.publish(Update(subject="bridge/3", cancel=True), timeout=TIMEOUT_SECONDS)
        self.expected.pop("bridge/3")
        generator = random.Random(1)

        def publish_until_pruned() -> bool:
            self.hub.client.publish_batch((generator.randbytes(65_536) for _ in range(64)), timeout=TIMEOUT_SECONDS)
            running_nodes = (node for node in self.nodes if node not in (self.shelter, self.hospital))
            return not any(node.client.list_history(Filter(senders=["node-0002"])) for node in running_nodes)

        wait_until("every running node has pruned the closure", publish_until_pruned)
        self.assertEqual(self.police.run_client("get", closure_id, "--payload"), "Closed until further notice")
        self.shelter.start_process()
        self.hospital.remove_data()
        self.hospital.start_process()
        self.wait_for_state(self.shelter, self.hospital)
        reopening_id = self.publish_text(self.roads, "bridge/2", "Reopened", f"--link={closure_id}")
        self.assertEqual(self.roads.client.get_message(reopening_id).links, (closure_id,))
        self.publish_text(self.shelter, "shelter/4", "120 beds are free")
        self.nodes.append(add_member(self.stack, self.nodes, "new-shelter"))
        self.wait_for_state(*self.nodes)

    def deploy_crews(self) -> None:
        """Job 4: crews without an address get the state and reach each other, and the federation never needs them."""
        crews = [add_member(self.stack, self.nodes, f"crew-{index}", is_observer=True) for index in range(2)]
        self.wait_for_state(*crews)
        mayday_id = self.publish_text(crews[0], "crew/0", "Mayday", "--priority=urgent")
        self.wait_for_state(crews[1], self.hub)
        self.publish_text(crews[1], "crew/1", "Coming", f"--link={mayday_id}")
        for node in [*crews, self.police]:
            node.kill_process()
        order_id = self.publish_text(self.hub, "order/crews", "Hold the ridge", "--priority=urgent")
        self.assertEqual(self.hub.client.get_receipts(order_id).unreachable, ["node-0006", "crew-0", "crew-1"])
        for node in [*crews, self.police]:
            node.start_process()
        self.nodes += crews
        self.wait_for_state(*self.nodes)
        receipts = self.hub.client.get_receipts(order_id)
        self.assertEqual(len(receipts.delivered), len(self.nodes), receipts)

    def read_through_a_lying_node(self) -> None:
        """Job 4: a laptop lists three nodes, of which one omits an order."""

        def omit_order(line: bytes) -> list[bytes]:
            return [] if b'"order/2"' in line else [line]

        liar_url = self.stack.enter_context(start_proxy(self.police.url, omit_order))
        arguments: list[str | Path] = [
            "subscribe",
            "--confirmations=2",
            "--last=0",
            "--min-priority=urgent",
            NEAR_OPTION,
        ]
        for url, node in [(liar_url, self.police), (self.fire.url, self.fire), (self.roads.url, self.roads)]:
            arguments += ["--api", url, "--token-file", node.token_file]
        checkpoint_file = self.directory / "laptop.checkpoint"
        run_command(*arguments, "--checkpoint", checkpoint_file, "--no-follow")
        laptop = self.stack.enter_context(BackgroundCommand(*arguments, "--checkpoint", checkpoint_file, "--json"))
        self.publish_text(self.hub, "status/1", "Routine")
        ids = [self.publish_text(self.hub, "order/2", "Withdraw", "--priority=urgent")]
        self.fire.restart_process()
        ids.append(self.publish_text(self.hub, "order/3", "Return", "--priority=urgent"))
        wait_until("the laptop has both orders", lambda: len(laptop.read_records()) >= len(ids))
        self.assertEqual([record["id"] for record in laptop.read_records()], ids)
        wait_until("the laptop reports the liar", lambda: f"{liar_url} omits the record" in laptop.read_errors())

    def publish_and_subscribe_while_nodes_restart(self) -> None:
        """Job 6: ordered batches, and a verifying subscriber with failover and a checkpoint file."""
        texts = [f"{index:<1024}" for index in range(3000)]
        sources, checkpoint = [self.warnings, self.police], self.hub.client.get_checkpoint()
        clients, checkpoint_file = [node.client for node in sources], self.directory / "developer.checkpoint"
        received: list[tuple[str | None, str]] = []
        with ThreadPoolExecutor() as executor:
            publishing = executor.submit(self.hub.client.publish_batch, texts, timeout=TIMEOUT_SECONDS)
            for victim in [self.hub, *sources]:
                with Subscription(clients, checkpoint=checkpoint, checkpoint_file=checkpoint_file) as subscription:
                    for index in range(len(texts) // 3):
                        record = subscription.poll_record(TIMEOUT_SECONDS)
                        assert isinstance(record, Delivery), record
                        received.append((record.text, record.id))
                        if index == 0:
                            victim.restart_process()
            expected = [(text, receipt.id) for text, receipt in zip(texts, publishing.result(), strict=True)]
        self.assertTrue(received == expected, "the records differ from the receipts")

    def start_command(self, node: Node, *arguments: str) -> BackgroundCommand:
        return self.stack.enter_context(BackgroundCommand(*arguments, "--json", "--config", node.config_file))

    def publish_file(self, node: Node, name: str, text: str, *options: str) -> str:
        (self.directory / name).write_text(text)
        return node.run_client("publish", self.directory / name, "--timeout-ms=60000", *options).strip()

    def publish_text(self, node: Node, subject: str, text: str, *options: str) -> str:
        """Publish an update that applies at the hospital."""
        options += (f"--subject={subject}", "--bbox=151.2,-33.88,151.22,-33.86")
        self.expected[subject] = self.publish_file(node, "update.txt", text, *options)
        self.nearby_subjects.add(subject)
        return self.expected[subject]

    def list_nearby_entries(self) -> dict[str | None, str]:
        return {subject: id for subject, id in self.expected.items() if subject in self.nearby_subjects}

    def wait_for_state(self, *nodes: Node) -> None:
        for node in nodes:
            wait_until(f"{node.url} has the expected state", lambda: read_state(node) == self.expected)  # noqa: B023
