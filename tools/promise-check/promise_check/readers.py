"""The clients of one node: publishers, a cursor client, a checkpoint client and a status prober."""

import base64
import json
import random
import threading
import time
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import cache
from pathlib import Path
from typing import Any

from .connection import TRANSPORT_ERRORS, Connection, Response
from .federation import Node, load_keys, load_nodes
from .header import compute_digest, decode_header, list_forged_fields
from .history import (
    NO_RESPONSE,
    ROSTER_VERSION_SHIFT,
    Delivery,
    EventWriter,
    FinalRead,
    Gap,
    Lookup,
    OutboxRead,
    Probe,
    Publish,
    StreamError,
)

POLL_INTERVAL_SECONDS = 0.1
RETRY_INTERVAL_SECONDS = 0.25
INDEX_BIT_COUNT = 18
MAX_RECORD_COUNT = 2**64 - 1
PAYLOAD_SIZE_WEIGHTS = {(0, 0): 2, (1, 500): 60, (500, 4000): 33, (4000, 30000): 4, (65536, 65536): 1}
LINK_COUNT_WEIGHTS = {0: 100, 1: 70, 3: 29, 64: 1}


@dataclass(frozen=True)
class Publication:
    key: str
    payload: bytes
    links: list[str]
    timeout_ms: int
    reuses_key: bool = False
    may_queue: bool = False
    pending_link: str | None = None


@cache
def list_signing_keys(federation: Path, version: int) -> list[tuple[str, str]]:
    return [(name, key.get_signing_key()) for name, key in load_keys(federation, version).items()]


class NodeClients:
    def __init__(self, federation: Path, node: Node, writer: EventWriter, upgrade_time: float) -> None:
        """Before `upgrade_time`, requests have only the parameters that every release accepts."""
        self.upgrade_time = upgrade_time
        self.federation = federation
        self.node = node
        self.writer = writer
        self.stopped = threading.Event()
        self.cursor_connection = Connection(federation, node)
        self.delivered_ids: deque[str] = deque(maxlen=64)
        self.saved_ids: deque[str] = deque(maxlen=1)
        self.saved_publications: deque[Publication] = deque(maxlen=200)
        self.saved_lock = threading.Lock()
        self.pending_keys: dict[str, str] = {}
        # By client, the last seq of each (sender id, incarnation).
        self.last_seen: dict[str, dict[tuple[int, int], int]] = {}

    def advance_checkpoint(self, client: str, sender_id: int, seq: int) -> None:
        self.last_seen[client][sender_id, seq >> INDEX_BIT_COUNT] = seq

    def have_subscribers_caught_up(self) -> bool:
        return all(last_seen == self.last_seen["final"] for last_seen in self.last_seen.values())

    def send_publication(self, connection: Connection, publication: Publication) -> Response:
        query = f"timeout_ms={publication.timeout_ms}" + "".join(f"&link={link}" for link in publication.links)
        if publication.may_queue and time.time() > self.upgrade_time:
            query += "&queue=true"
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
                pending_link=publication.pending_link,
            )
        )
        if response.status == 201 and not publication.reuses_key:
            self.saved_ids.append(response.body["id"])
        if response.status == 202:
            self.pending_keys[response.body["id"]] = publication.key
        return response

    def create_publication(self, generator: random.Random, pending_link: str | None) -> Publication:
        (size_range,) = generator.choices(list(PAYLOAD_SIZE_WEIGHTS), list(PAYLOAD_SIZE_WEIGHTS.values()))
        (link_count,) = generator.choices(list(LINK_COUNT_WEIGHTS), list(LINK_COUNT_WEIGHTS.values()))
        candidates = [*filter(None, [pending_link]), *reversed(self.delivered_ids.copy())]
        return Publication(
            key=f"test/{generator.getrandbits(64):016x}",
            payload=generator.randbytes(generator.randint(*size_range)),
            links=list(dict.fromkeys(candidates))[:link_count],
            timeout_ms=0 if generator.random() < 0.3 else 2000,
            may_queue=generator.random() < 0.5,
            pending_link=pending_link if link_count else None,
        )

    def run_publisher(self, generator: random.Random, rate: float, end_time: float) -> None:
        """Retries until 201, except that half of the publications end at a 202 and a tenth at a lost response."""
        connection = Connection(self.federation, self.node)
        next_time, pending_link = time.time(), None
        while (next_time := max(next_time, time.time() - 2) + generator.expovariate(rate)) < end_time:
            time.sleep(max(0, next_time - time.time()))
            publication = self.create_publication(generator, pending_link)
            final_statuses = {201, 422}
            if generator.random() < 0.5:
                final_statuses.add(202)
            if generator.random() < 0.1:
                final_statuses.add(NO_RESPONSE)
            attempt_count = 1
            while (response := self.send_publication(connection, publication)).status not in final_statuses:
                if time.time() >= end_time or response.body.get("code") == "unverifiable_retry":
                    break
                attempt_count += 1
                publication = replace(publication, timeout_ms=2000)
                time.sleep(RETRY_INTERVAL_SECONDS)
            if response.status == 201:
                with self.saved_lock:
                    self.saved_publications.append(publication)
            pending_link = response.body["id"] if response.status == 202 and time.time() > self.upgrade_time else None
            if attempt_count > 2 or generator.random() < 0.1:
                self.repeat_saved_key(connection, generator)

    def repeat_saved_key(self, connection: Connection, generator: random.Random) -> None:
        """A key that is sent with other content is not used again, because it has that content if it had expired."""
        with self.saved_lock:
            if not self.saved_publications:
                return
            saved = generator.choice(self.saved_publications)
            if generator.random() < 0.2:
                self.saved_publications.remove(saved)
                saved = replace(saved, payload=generator.randbytes(32), reuses_key=True, may_queue=False)
        self.send_publication(connection, saved)

    def start_stream(self, connection: Connection, client: str, generation: int) -> str | None:
        """Records the pruned ranges and returns the oldest cursor, or None if the node does not answer."""
        self.last_seen[client] = {}
        response = connection.send_request(f"/v1/checkpoint?last={MAX_RECORD_COUNT}")
        if response.status != 200:
            return None
        nodes, cursor = load_nodes(self.federation), str(response.body["cursor"])
        for entry in response.body["checkpoint"]["last_seen"]:
            seq, sender = int(entry["seq"]), nodes[entry["sender_id"]].name
            first_seq = seq >> INDEX_BIT_COUNT << INDEX_BIT_COUNT
            gap = Gap(
                client, self.node.name, generation, time.time(), cursor, sender, first_seq, seq, is_pruned_prefix=True
            )
            self.writer.write_event(gap)
            self.advance_checkpoint(client, entry["sender_id"], seq)
        return cursor

    def record_line(self, line: dict[str, Any], client: str, node_name: str, generation: int) -> dict[str, Any]:
        """Records a delivery, alias or gap, and returns its fields."""
        fields: dict[str, Any] = line.get("gap") or line.get("alias") or line
        if "gap" in line:
            first_seq, seq = int(fields["first_seq"]), int(fields["last_seq"])
            gap = Gap(client, node_name, generation, time.time(), fields["cursor"], fields["sender"], first_seq, seq)
            self.writer.write_event(gap)
        else:
            seq = int(fields["seq"])
            record = convert_record(expand_alias(fields) if "alias" in line else fields, client, node_name, generation)
            if "header" in fields:
                header, signature = decode_header(bytes.fromhex(fields["header"])), bytes.fromhex(fields["signature"])
                signing_keys = list_signing_keys(self.federation, seq >> ROSTER_VERSION_SHIFT)
                record.forged_fields = list_forged_fields(record, header, signature, signing_keys)
            elif record.time > self.upgrade_time:
                record.forged_fields = ["header"]
            self.writer.write_event(record)
        self.advance_checkpoint(client, fields["sender_id"], seq)
        return fields

    def read_stream(
        self,
        connection: Connection,
        client: str,
        query: str,
        checkpoint: bytes | None = None,
        generation: int = 0,
        cursor_time: float = 0,
    ) -> Iterator[dict[str, Any]]:
        """Records and yields entries. Yields {"refused": status} for an error and {"end": True} at a clean end."""
        node_name = connection.node.name
        if time.time() > self.upgrade_time:
            query += "&header=true&aliases=true"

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
                        yield {"refused": record["error"]["status"]}
                        return
                    if "heartbeat" not in record:
                        yield self.record_line(record, client, node_name, generation)
            yield {"end": True}
        except TRANSPORT_ERRORS:
            return
        finally:
            connection.https.close()

    def follow_cursor(self) -> None:
        cursor, generation, cursor_time = None, 0, 0.0
        while not self.stopped.wait(POLL_INTERVAL_SECONDS):
            request_time = time.time()
            if cursor is None:
                cursor, cursor_time = self.start_stream(self.cursor_connection, "cursor", generation), request_time
            if cursor is None:
                continue
            query = f"follow=true&after={cursor}"
            for record in self.read_stream(self.cursor_connection, "cursor", query, None, generation, cursor_time):
                if "cursor" in record:
                    cursor, cursor_time = record["cursor"], request_time
                if "id" in record:
                    self.delivered_ids.append(record["id"])
                if record.get("refused") in (409, 410):
                    cursor, generation = None, generation + 1

    def follow_checkpoint(self, client: str, nodes: list[Node], federation_id: str, generator: random.Random) -> None:
        """Moves to a random node after each failure and after every few hundred records.

        It accepts a gap after 410 from every node.
        """
        connections = [Connection(self.federation, node) for node in nodes]
        last_seen = self.last_seen[client] = {}
        refusing_nodes: set[Node] = set()
        while not self.stopped.wait(POLL_INTERVAL_SECONDS):
            entries = [{"sender_id": sender_id, "seq": str(seq)} for (sender_id, _), seq in last_seen.items()]
            checkpoint = json.dumps({"federation": federation_id, "last_seen": entries}).encode()
            connection = generator.choice(connections)
            timer = threading.Timer(2, connection.interrupt_read)
            timer.start()
            query = f"follow=true&limit={generator.randint(1, 500)}"
            if len(refusing_nodes) == len(nodes):
                query += "&accept_gap=true"
            for record in self.read_stream(connection, client, query, checkpoint):
                if "cursor" in record:
                    refusing_nodes.clear()
                elif record.get("refused") == 410:
                    refusing_nodes.add(connection.node)
            timer.cancel()

    def run_prober(self) -> None:
        connection = Connection(self.federation, self.node)
        while not self.stopped.wait(POLL_INTERVAL_SECONDS):
            start = time.time()
            status = connection.send_request("/v1/status").body
            probe = Probe(self.node.name, start, time.time(), status.get("state"))
            if probe.state:
                probe.evidence_count, probe.roster_version = status["evidence_count"], status["roster_version"]
                probe.oldest_cursor = status["storage"]["oldest_cursor"]
            self.writer.write_event(probe)
            if not status:
                self.cursor_connection.interrupt_read()
                continue
            for message_id in [ids[-1] for ids in (self.saved_ids, self.delivered_ids) if ids]:
                start = time.time()
                response = connection.send_request(f"/v1/messages/{message_id}")
                if response.status <= NO_RESPONSE or response.body.get("code") == "shutting_down":
                    self.writer.write_event(Probe(self.node.name, start, time.time(), None))
                    self.cursor_connection.interrupt_read()
                    break
                digest = compute_digest(base64.b64decode(response.body["payload"])) if response.status == 200 else None
                self.writer.write_event(Lookup(self.node.name, time.time(), message_id, response.status, digest))

    def read_final_log(self) -> None:
        connection = Connection(self.federation, self.node)
        if cursor := self.start_stream(connection, "final", 0):
            for record in self.read_stream(connection, "final", f"after={cursor}"):
                if "end" in record:
                    self.writer.write_event(FinalRead(self.node.name))

    def read_outbox(self) -> None:
        connection = Connection(self.federation, self.node)
        for message_id, key in self.pending_keys.items():
            entry = connection.send_request(f"/v1/outbox/{message_id}").body
            state, code = entry.get("state"), entry.get("error", entry).get("code")
            self.writer.write_event(OutboxRead(self.node.name, time.time(), key, state, code, entry.get("id")))
            if not entry:
                return


def expand_alias(alias: dict[str, Any]) -> dict[str, Any]:
    """Adds the fields of a delivery record that an alias has only in its header."""
    header = decode_header(bytes.fromhex(alias["header"]))
    return alias | {
        "links": [],
        "unverified_links": header.links,
        "content_type": header.content_type,
        "size": header.size,
        "digest": header.digest,
        "timestamp": header.timestamp.strftime("%Y-%m-%dT%H:%M:%S.%fZ"),
        "delivered_at": "",
    }


def convert_record(record: dict[str, Any], client: str, node_name: str, generation: int) -> Delivery:
    is_alias = "digest" in record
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
        digest=record["digest"] if is_alias else compute_digest(base64.b64decode(record["payload"])),
        size=record["size"],
        timestamp=record["timestamp"],
        delivered_at=record["delivered_at"],
        late=record.get("late", False),
        duplicate_of=record.get("duplicate_of"),
        unverified_links=record.get("unverified_links", []),
        is_alias=is_alias,
    )
