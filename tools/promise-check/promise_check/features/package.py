"""Clients that use the Python package. Only this module imports from the product, which is the subject of the test."""

import logging
import random
import time
from datetime import datetime

import nuhaven

from ..federation import Node, get_roster_file
from ..publishers import FAILURES, RETRY_GRACE_SECONDS, RETRY_INTERVAL_SECONDS, Publication, Publishers
from ..readers import Readers
from ..updates import derive_attributes, encode_attributes, generate_payload
from .batches import MAX_LINE_COUNT
from .subscribers import IDLE_SECONDS, LISTED_NODE_COUNT, MAX_RUN_SECONDS, list_checkpoint_senders

SUBJECTS = ["shelter/*", "road/3"]


def create_client(readers: Readers, node: Node) -> nuhaven.Client:
    return nuhaven.Client(
        f"https://{node.host}:{node.api_port}",
        token_file=readers.federation / node.name / "publish.token",
        roster_file=get_roster_file(readers.federation, 1),
        ca_file=readers.federation / "ca.pem",
    )


def create_update(publication: Publication) -> nuhaven.Update:
    attributes = encode_attributes(derive_attributes(publication.key))
    if "expires" in attributes:
        attributes["expires"] = datetime.fromisoformat(attributes["expires"])
    key, payload = publication.key, generate_payload(publication.key, publication.size)
    return nuhaven.Update(payload, content_type=key, idempotency_key=key, links=publication.links, **attributes)


def run_publisher(
    publishers: Publishers, readers: Readers, generator: random.Random, rate: float, end_time: float
) -> None:
    """Publishes batches, and continues with `PublishError.remaining` after a transient error."""
    client = create_client(readers, readers.node)
    while time.time() + (delay := MAX_LINE_COUNT / rate) < end_time:
        time.sleep(delay)
        publications = [publishers.create_publication(generator, None) for _ in range(MAX_LINE_COUNT)]
        fields = {"time": time.time(), "keys": [publication.key for publication in publications]}
        readers.feature_writer.write_line("batch", node=readers.node.index, codes=None, invalid_index=None, **fields)
        updates = list(map(create_update, publications))
        while updates and time.time() < end_time + RETRY_GRACE_SECONDS:
            start = time.time()
            results: list[object] = []
            try:
                receipts, updates = client.publish_batch(updates, timeout=2), []
            except nuhaven.PublishError as error:
                receipts, updates = error.receipts, error.remaining
                results = ["lost" if error.is_outcome_unknown else "rejected"] * len(updates)
                if not error.is_transient and error.code != "revoked":
                    results[0], updates = {"failed": FAILURES.get(str(error.code), "other")}, []
                time.sleep(RETRY_INTERVAL_SECONDS)
            results[:0] = ["lost" if receipt.provisional else {receipt.state: receipt.id} for receipt in receipts]
            for publication, result in zip(publications, results, strict=True):
                publishers.record_exchange(publication, publication.links, start, result)
            publications = publications[len(receipts) :]


def run_subscriber(readers: Readers, generator: random.Random) -> None:
    """Verifies each record, and starts a new Subscription from its checkpoint every few seconds."""
    clients = [create_client(readers, node) for node in readers.nodes[:LISTED_NODE_COUNT]]
    logging.getLogger("nuhaven").setLevel(logging.ERROR)
    lines: list[object] = []
    checkpoint, is_last_run = None, False
    while not is_last_run:
        is_last_run, end_time = readers.stopped.is_set(), time.time() + generator.uniform(0, MAX_RUN_SECONDS)
        generator.shuffle(clients)
        record_filter = nuhaven.Filter(subjects=SUBJECTS)
        with nuhaven.Subscription(clients, record_filter, checkpoint=checkpoint, accept_gap=True) as subscription:
            while (is_last_run or time.time() < end_time) and (record := subscription.poll_record(IDLE_SECONDS)):
                if isinstance(record, nuhaven.Gap):
                    lines.append([record.sender_id, record.first_seq, record.last_seq])
                else:
                    lines.append(record.id)
            checkpoint = subscription.checkpoint
    senders = list_checkpoint_senders(checkpoint) if checkpoint else []
    fields = {"filter": {"subject": SUBJECTS}, "lines": lines, "checkpoint_senders": senders}
    readers.feature_writer.write_line("subscriber", name="python", warnings=[], **fields)
