"""The clients that read from one node: a cursor client, a checkpoint client and a prober."""

import base64
import json
import random
import threading
import time
from collections import deque
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from .connection import NO_RESPONSE, Connection, Response
from .federation import Node, load_nodes
from .header import list_forged_fields, list_signed_links
from .record import INDEX_BIT_COUNT, RecordWriter
from .updates import decode_attributes, derive_attributes, generate_payload, parse_micros

POLL_INTERVAL_SECONDS = 0.1
RECENT_LINE_COUNT = 1000
MAX_STREAM_SECONDS = 2
# A node keeps unread records for this long after its start.
MAX_READ_DELAY_SECONDS = 5
MAX_RECORD_COUNT = 2**64 - 1
OLDEST_RECORD_PATH = "/v1/deliveries?limit=1&payload=false"

# {"node": index} for a cursor client, and {"subscriber": index} for a checkpoint client.
Reader = dict[str, int]
# The last seq of each (sender id, incarnation).
Checkpoint = dict[tuple[int, int], int]


class RecentLine(NamedTuple):
    """A gap has only a cursor."""

    cursor: str
    id: str | None
    timestamp: str | None


def convert_line(line: dict[str, Any]) -> object:
    """Returns the id of a delivery, or the sender, first seq and last seq of a gap."""
    gap = line.get("gap", line)
    return line["id"] if "id" in line else [gap["sender_id"], int(gap["first_seq"]), int(gap["last_seq"])]


def list_false_fields(record: dict[str, Any], sender_name: str) -> list[str]:
    """Compares a record with its signed header, if it has one, and with the request that its key determines."""
    key = record["content_type"]
    comparisons = {
        "sender": record["sender"] == sender_name,
        "requested attributes": decode_attributes(record) == derive_attributes(key),
        "requested payload": "payload" not in record
        or base64.b64decode(record["payload"]) == generate_payload(key, record["size"]),
    }
    forged_fields = list_forged_fields(record) if "header" in record else []
    return forged_fields + [name for name, is_equal in comparisons.items() if not is_equal]


def interrupt_stream(connection: Connection, has_ended: threading.Event) -> None:
    """An interruption has no effect during the handshake with a paused node, so it is repeated."""
    while not has_ended.wait(MAX_STREAM_SECONDS):
        connection.interrupt_read()


class Readers:
    def __init__(
        self,
        federation: Path,
        node: Node,
        writer: RecordWriter,
        feature_writer: RecordWriter,
        upgrade_time: float,
        delivered_ids: deque[str],
    ) -> None:
        self.federation = federation
        self.nodes = load_nodes(federation)
        self.node = node
        self.writer = writer
        self.feature_writer = feature_writer
        self.recent_lines: deque[RecentLine] = deque(maxlen=RECENT_LINE_COUNT)
        self.upgrade_time = upgrade_time
        self.delivered_ids = delivered_ids
        self.stopped = threading.Event()
        self.cursor_connection = Connection(federation, node)
        self.cursor: str | None = None
        # The age of the last record when the cursor client read it, in seconds.
        self.read_delay = 0.0

    def record_gap(self, reader: Reader, sender_id: int, first_seq: int, last_seq: int, is_pruned_prefix: bool) -> None:
        seqs = {"first_seq": first_seq, "last_seq": last_seq}
        self.writer.write_line(
            "gap", reader=reader, time=time.time(), sender=sender_id, is_pruned_prefix=is_pruned_prefix, **seqs
        )

    def check_record(self, node: Node, record: dict[str, Any]) -> None:
        if false_fields := list_false_fields(record, self.nodes[record["sender_id"]].name):
            self.writer.write_violation("authenticity", f"{node.name} has false {false_fields} in {record['id']}")

    def record_delivery(self, reader: Reader, node: Node, record: dict[str, Any]) -> None:
        """A node's log is timed by `delivered_at`, so that the recorder's own delay is no part of any time limit."""
        self.check_record(node, record)
        marks = {
            "is_late": record.get("late"),
            "is_alias": "duplicate_of" in record,
            "renumbered_seq": "origin_seq" in record and int(record["seq"]),
            "unverified_links": record.get("unverified_links"),
        }
        self.writer.write_line(
            "delivery",
            reader=reader,
            time=parse_micros(record["delivered_at"]) / 1e6 if "node" in reader else time.time(),
            id=record["id"],
            sender=record["sender_id"],
            origin_seq=int(record.get("origin_seq", record["seq"])),
            prev=record["prev"],
            links=list_signed_links(record),
            timestamp_micros=parse_micros(record["timestamp"]),
            size=record["size"],
            key=record["content_type"],
            signature=record["signature"],
            marks={name: value for name, value in marks.items() if value},
        )

    def record_line(self, reader: Reader, node: Node, line: dict[str, Any]) -> dict[str, Any]:
        """Returns the line's fields, with the checkpoint entries that it implies under `last_seen`."""
        if "heartbeat" in line:
            return {"last_seen": line["heartbeat"].get("last_seen", [])}
        fields: dict[str, Any] = line.get("gap") or line.get("alias") or line
        if "gap" in line:
            self.record_gap(reader, fields["sender_id"], int(fields["first_seq"]), int(fields["last_seq"]), False)
        elif "alias" in line:
            self.writer.write_violation("no_duplicates", f"{node.name} has the alias {fields['id']}")
        else:
            self.record_delivery(reader, node, fields)
        seq = fields.get("last_seq") or fields.get("origin_seq") or fields["seq"]
        return fields | {"last_seen": [{"sender_id": fields["sender_id"], "seq": seq}]}

    def read_stream(
        self, connection: Connection, reader: Reader, query: str, body: bytes | None = None
    ) -> Iterator[dict[str, Any]]:
        """Records and yields entries. The last one has the `status` of an error, or 200 at a clean end."""
        if time.time() > self.upgrade_time:
            query += "&header=true&aliases=true"
        for line in connection.stream_lines(f"/v1/deliveries?{query}", body):
            yield line["error"] if "error" in line else self.record_line(reader, connection.node, line)

    def open_log(self, reader: Reader) -> str | None:
        """Records the pruned ranges and returns the oldest cursor, or None if the node does not answer."""
        response = self.cursor_connection.send_request(f"/v1/checkpoint?last={MAX_RECORD_COUNT}")
        if response.status != 200:
            return None
        seqs = [(entry["sender_id"], int(entry["seq"])) for entry in response.body["checkpoint"]["last_seen"]]
        pruned = [(sender_id, seq >> INDEX_BIT_COUNT << INDEX_BIT_COUNT, seq) for sender_id, seq in seqs]
        for gap in pruned:
            self.record_gap(reader, *gap, True)
        self.recent_lines.clear()
        self.feature_writer.write_line("open_log", node=self.node.index, time=time.time(), pruned=pruned)
        return str(response.body["cursor"])

    def record_position(self, entry: dict[str, Any]) -> None:
        """The feature rules locate answers in the log by their cursors."""
        fields = {"node": self.node.index, "time": time.time(), "cursor": entry["cursor"]}
        if "id" in entry:
            fields |= {"id": entry["id"], "delivered_at": parse_micros(entry["delivered_at"]) / 1e6}
            self.read_delay = time.time() - parse_micros(entry["delivered_at"]) / 1e6
        else:
            fields["gap"] = convert_line(entry)
        self.feature_writer.write_line("log_line", **fields)
        self.recent_lines.append(RecentLine(entry["cursor"], entry.get("id"), entry.get("timestamp")))

    def follow_cursor(self) -> None:
        reader = {"node": self.node.index}
        while not self.stopped.wait(POLL_INTERVAL_SECONDS):
            self.cursor = self.cursor or self.open_log(reader)
            if self.cursor is None:
                continue
            for entry in self.read_stream(self.cursor_connection, reader, f"follow=true&after={self.cursor}"):
                self.cursor = entry.get("cursor", self.cursor)
                if "delivered_at" in entry or "last_seq" in entry:
                    self.record_position(entry)
                if "id" in entry:
                    self.delivered_ids.append(entry["id"])
                if entry.get("status") == 410 and self.read_delay > MAX_READ_DELAY_SECONDS:
                    text = f"the cursor client of {self.node.name} was {self.read_delay:.1f} s behind when it got 410"
                    self.feature_writer.write_line("overtaken_client", message=text)
                if entry.get("status") in (409, 410):
                    self.cursor = None
                    self.writer.write_line("open_log", node=self.node.index, time=time.time())

    def has_read_log(self) -> bool:
        """Also true if the node does not run."""
        response = Connection(self.federation, self.node).send_request("/v1/checkpoint")
        return response.status <= NO_RESPONSE or response.body.get("cursor") == self.cursor

    def read_from_checkpoint(self, connection: Connection, subscriber: int, checkpoint: Checkpoint, query: str) -> str:
        """Advances `checkpoint` by one stream, and returns the stream's outcome."""
        entries = [{"sender_id": sender_id, "seq": str(seq)} for (sender_id, _), seq in checkpoint.items()]
        body, start, outcome = json.dumps({"last_seen": entries}).encode(), time.time(), "interrupted"
        for entry in self.read_stream(connection, {"subscriber": subscriber}, query, body):
            for seen in entry.get("last_seen", []):
                key = (seen["sender_id"], int(seen["seq"]) >> INDEX_BIT_COUNT)
                checkpoint[key] = max(checkpoint.get(key, 0), int(seen["seq"]))
            if entry.get("status") == 410:
                outcome = "pruned"
            elif entry.get("status") == 200 and "limit=" not in query:
                outcome = "complete"
        self.writer.write_line(
            "stream", subscriber=subscriber, node=connection.node.index, start=start, end=time.time(), outcome=outcome
        )
        return outcome

    def follow_checkpoint(self, generator: random.Random) -> None:
        """Moves to a random node after each failure and every few hundred records. It accepts a gap after three 410s."""
        connections = [Connection(self.federation, node) for node in self.nodes]
        checkpoint: Checkpoint = {}
        refusal_count = 0
        while not self.stopped.wait(POLL_INTERVAL_SECONDS):
            connection = generator.choice(connections)
            has_ended = threading.Event()
            threading.Thread(target=interrupt_stream, args=(connection, has_ended), daemon=True).start()
            query = f"follow=true&limit={generator.randint(1, 500)}" + (
                "&accept_gap=true" if refusal_count >= 3 else ""
            )
            outcome = self.read_from_checkpoint(connection, self.node.index, checkpoint, query)
            refusal_count = refusal_count + 1 if outcome == "pruned" else 0
            has_ended.set()
        if self.has_read_log():
            self.read_from_checkpoint(connections[self.node.index], self.node.index, checkpoint, "accept_gap=true")

    def read_final_log(self) -> str:
        """Reads the stored log from an empty checkpoint, so that the oracle compares it with the streamed one."""
        connection, subscriber = Connection(self.federation, self.node), len(self.nodes) + self.node.index
        return self.read_from_checkpoint(connection, subscriber, {}, "accept_gap=true")

    def send_probe(self, connection: Connection, path: str) -> Response:
        """Records a missing answer. The connection is persistent, so one request fails after each crash."""
        start, response = time.time(), connection.send_request(path)
        if response.status <= NO_RESPONSE:
            self.writer.write_line("probe", node=self.node.index, start=start, end=time.time(), outcome="no_answer")
        return response

    def run_prober(self) -> None:
        connection, is_pruning = Connection(self.federation, self.node), any(node.retention_mib for node in self.nodes)
        while not self.stopped.wait(POLL_INTERVAL_SECONDS):
            start, status = time.time(), self.send_probe(connection, "/v1/status").body
            if not status:
                self.cursor_connection.interrupt_read()
                continue
            outcome = "ready" if status.get("state") == "ready" else "unready"
            self.writer.write_line("probe", node=self.node.index, start=start, end=time.time(), outcome=outcome)
            if status.get("evidence_count"):
                self.writer.write_violation("authenticity", f"{self.node.name} holds evidence against an honest member")
            if is_pruning and (oldest_id := self.send_probe(connection, OLDEST_RECORD_PATH).body.get("id")):
                self.writer.write_line("oldest_retained", node=self.node.index, time=start, id=oldest_id)
            if self.delivered_ids:
                self.look_up_message(connection, self.delivered_ids[-1])

    def look_up_message(self, connection: Connection, message_id: str) -> None:
        """The oracle judges a 404, because only a later observation shows what the node had pruned."""
        status = self.send_probe(connection, f"/v1/messages/{message_id}").status
        if status == 404:
            self.writer.write_line("missing_id", node=self.node.index, time=time.time(), id=message_id)
        elif status not in (200, 503) and status > NO_RESPONSE:
            self.writer.write_violation("durability", f"{self.node.name} answered {status} for {message_id}")
