"""The clients of one node: publishers, a cursor client, a checkpoint client and a status prober."""

import base64
import hashlib
import json
import random
import threading
import time
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from .connection import TRANSPORT_ERRORS, Connection
from .federation import Node
from .history import NO_RESPONSE, Delivery, EventWriter, FinalRead, Lookup, Probe, Publish, StreamError

POLL_INTERVAL_SECONDS = 0.1
RETRY_INTERVAL_SECONDS = 0.25
INDEX_BIT_COUNT = 18
PAYLOAD_SIZE_WEIGHTS = {(0, 0): 2, (1, 500): 60, (500, 4000): 33, (4000, 30000): 4, (65536, 65536): 1}
LINK_COUNT_WEIGHTS = {0: 100, 1: 70, 3: 29, 64: 1}


@dataclass(frozen=True)
class Publication:
    key: str
    payload: bytes
    links: list[str]
    timeout_ms: int
    reuses_key: bool = False


def compute_digest(payload: bytes) -> str:
    return hashlib.sha256(payload).hexdigest()[:24]


class NodeClients:
    def __init__(self, federation: Path, node: Node, writer: EventWriter) -> None:
        self.federation = federation
        self.node = node
        self.writer = writer
        self.stopped = threading.Event()
        self.cursor_connection = Connection(federation, node)
        self.delivered_ids: deque[str] = deque(maxlen=64)
        self.saved_ids: deque[str] = deque(maxlen=1)
        self.saved_publications: deque[Publication] = deque(maxlen=200)
        self.record_counts: dict[str, int] = {}

    def send_publication(self, connection: Connection, publication: Publication) -> int:
        query = f"timeout_ms={publication.timeout_ms}" + "".join(f"&link={link}" for link in publication.links)
        headers = {"Content-Type": publication.key, "Idempotency-Key": publication.key}
        start = time.time()
        response = connection.send_request(f"/v1/messages?{query}", publication.payload, headers)
        self.writer.write_event(
            Publish(
                node=self.node.name,
                key=publication.key,
                digest=compute_digest(publication.payload),
                size=len(publication.payload),
                links=publication.links,
                start=start,
                end=time.time(),
                status=response.status,
                code=response.body.get("code"),
                id=response.body.get("id"),
                seq=int(response.body["seq"]) if "seq" in response.body else None,
                has_retry_after=response.has_retry_after,
                reuses_key=publication.reuses_key,
            )
        )
        if response.status == 201 and not publication.reuses_key:
            self.saved_ids.append(response.body["id"])
            self.saved_publications.append(publication)
        return response.status

    def create_publication(self, generator: random.Random) -> Publication:
        (size_range,) = generator.choices(list(PAYLOAD_SIZE_WEIGHTS), list(PAYLOAD_SIZE_WEIGHTS.values()))
        (link_count,) = generator.choices(list(LINK_COUNT_WEIGHTS), list(LINK_COUNT_WEIGHTS.values()))
        return Publication(
            key=f"test/{generator.getrandbits(64):016x}",
            payload=generator.randbytes(generator.randint(*size_range)),
            links=list(dict.fromkeys(reversed(self.delivered_ids.copy())))[:link_count],
            timeout_ms=0 if generator.random() < 0.3 else 2000,
        )

    def run_publisher(self, generator: random.Random, rate: float, end_time: float) -> None:
        """Retries until 201, except that half of the publications end at a 202 and a tenth at a lost response."""
        connection = Connection(self.federation, self.node)
        next_time = time.time()
        while (next_time := max(next_time, time.time() - 2) + generator.expovariate(rate)) < end_time:
            time.sleep(max(0, next_time - time.time()))
            publication = self.create_publication(generator)
            final_statuses = {201, 422}
            if generator.random() < 0.5:
                final_statuses.add(202)
            if generator.random() < 0.1:
                final_statuses.add(NO_RESPONSE)
            attempt_count = 1
            while self.send_publication(connection, publication) not in final_statuses and time.time() < end_time:
                attempt_count += 1
                publication = replace(publication, timeout_ms=2000)
                time.sleep(RETRY_INTERVAL_SECONDS)
            # Repeat a saved key, always after an outage, and sometimes with other content.
            if self.saved_publications and (attempt_count > 2 or generator.random() < 0.1):
                saved = generator.choice(self.saved_publications.copy())
                if generator.random() < 0.2:
                    saved = replace(saved, payload=generator.randbytes(32), reuses_key=True)
                self.send_publication(connection, saved)

    def read_stream(
        self,
        connection: Connection,
        client: str,
        query: str,
        checkpoint: bytes | None = None,
        generation: int = 0,
        cursor_time: float = 0,
    ) -> Iterator[dict[str, Any]]:
        """Records and yields deliveries. Yields {"refused": status} for a refusal and {"end": True} at a clean end."""
        node_name = connection.node.name

        def write_error(status: int, code: str | None) -> None:
            self.writer.write_event(StreamError(client, node_name, time.time(), cursor_time, status, code))

        try:
            response = connection.open_response(f"/v1/deliveries?{query}", checkpoint)
            if response.status != 200:
                write_error(response.status, json.loads(response.read()).get("code"))
                yield {"refused": response.status}
                return
            partial_line = b""
            # Unlike readline, read1 raises IncompleteRead for a truncated chunked body.
            while chunk := response.read1(1 << 20):
                *lines, partial_line = (partial_line + chunk).split(b"\n")
                for record in map(json.loads, lines):
                    if "error" in record:
                        write_error(record["error"]["status"], record["error"]["code"])
                        return
                    if "gap" in record or "unverified_links" in record:
                        write_error(200, "gap" if "gap" in record else "unverified_links")
                    if "id" in record:
                        self.writer.write_event(convert_record(record, client, node_name, generation))
                        self.record_counts[client] += 1
                        yield record
            yield {"end": True}
        except TRANSPORT_ERRORS:
            return
        finally:
            connection.https.close()

    def follow_cursor(self) -> None:
        after, generation, cursor_time = "", 0, 0.0
        self.record_counts["cursor"] = 0
        while not self.stopped.wait(POLL_INTERVAL_SECONDS):
            request_time = time.time()
            query = f"follow=true{after}"
            for record in self.read_stream(self.cursor_connection, "cursor", query, None, generation, cursor_time):
                if "id" in record:
                    after, cursor_time = f"&after={record['cursor']}", request_time
                    self.delivered_ids.append(record["id"])
                elif record.get("refused") == 409:
                    after, generation = "", generation + 1
                    self.record_counts["cursor"] = 0

    def follow_checkpoint(self, client: str, nodes: list[Node], federation_id: str, generator: random.Random) -> None:
        """Moves to a random node after each failure and after every few hundred records."""
        connections = [Connection(self.federation, node) for node in nodes]
        last_seen: dict[tuple[int, int], str] = {}
        self.record_counts[client] = 0
        while not self.stopped.wait(POLL_INTERVAL_SECONDS):
            entries = [{"sender_id": sender_id, "seq": seq} for (sender_id, _), seq in last_seen.items()]
            checkpoint = json.dumps({"federation": federation_id, "last_seen": entries}).encode()
            connection = generator.choice(connections)
            timer = threading.Timer(2, connection.interrupt_read)
            timer.start()
            query = f"follow=true&limit={generator.randint(1, 500)}"
            for record in self.read_stream(connection, client, query, checkpoint):
                if "id" in record:
                    last_seen[record["sender_id"], int(record["seq"]) >> INDEX_BIT_COUNT] = record["seq"]
            timer.cancel()

    def run_prober(self) -> None:
        connection = Connection(self.federation, self.node)
        while not self.stopped.wait(POLL_INTERVAL_SECONDS):
            start = time.time()
            status = connection.send_request("/v1/status").body
            self.writer.write_event(
                Probe(self.node.name, start, time.time(), status.get("state"), status.get("evidence_count", 0))
            )
            if not status:
                self.cursor_connection.interrupt_read()
                continue
            for message_id in [ids[-1] for ids in (self.saved_ids, self.delivered_ids) if ids]:
                start = time.time()
                response = connection.send_request(f"/v1/messages/{message_id}")
                if response.status <= NO_RESPONSE:
                    self.writer.write_event(Probe(self.node.name, start, time.time(), None))
                    self.cursor_connection.interrupt_read()
                    break
                digest = compute_digest(base64.b64decode(response.body["payload"])) if response.status == 200 else None
                self.writer.write_event(Lookup(self.node.name, start, message_id, response.status, digest))

    def read_final_log(self) -> None:
        self.record_counts["final"] = 0
        for record in self.read_stream(Connection(self.federation, self.node), "final", "follow=false"):
            if "end" in record:
                self.writer.write_event(FinalRead(self.node.name))


def convert_record(record: dict[str, Any], client: str, node_name: str, generation: int) -> Delivery:
    return Delivery(
        client=client,
        node=node_name,
        generation=generation,
        time=time.time(),
        cursor=record["cursor"],
        id=record["id"],
        sender=record["sender"],
        seq=int(record["seq"]),
        prev=record["prev"],
        links=record["links"],
        key=record["content_type"],
        digest=compute_digest(base64.b64decode(record["payload"])),
        size=record["size"],
        timestamp=record["timestamp"],
        delivered_at=record["delivered_at"],
        late=record.get("late", False),
        duplicate_of=record.get("duplicate_of"),
    )
