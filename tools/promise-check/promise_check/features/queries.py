"""The clients that query one node for filtered pages, the current state, its feeds and receipts."""

import json
import random
import re
import time
from typing import Any

from ..connection import NO_RESPONSE, Connection, Response
from ..federation import load_keys
from ..readers import POLL_INTERVAL_SECONDS, Readers, convert_line
from ..updates import CAP_TYPE, decode_attributes, format_time, parse_micros
from .filters import Filter, encode_filter, generate_filter

QUERY_INTERVAL_SECONDS = 0.5
RETRY_INTERVAL_SECONDS = 0.02
SNAPSHOT_INTERVAL_SECONDS = 2
# How many snapshots a follower takes before it selects another filter.
SNAPSHOTS_PER_FILTER = 10
ATOM_ID_PATTERN = re.compile(rb"<id>urn:nuhaven:message:([0-9a-f]{64})</id>")
# The refusals that the manual permits for a valid query.
PERMITTED_STATUSES = (404, 409, 410, 429, 503)


class Queries:
    def __init__(self, readers: Readers, entry_ids: list[str]) -> None:
        """Replaces the content of `entry_ids` with the oldest entries of the state, for publishers to cite."""
        self.readers = readers
        self.node = readers.node
        self.writer = readers.feature_writer
        self.entry_ids = entry_ids
        self.sender_names = list(load_keys(readers.federation, 1))

    def send_query(self, connection: Connection, path: str) -> Response:
        response = connection.send_request(path)
        if response.status > NO_RESPONSE and response.status not in (200, *PERMITTED_STATUSES):
            message = f"{self.node.name} answered {response.status} {response.content!r} for {path}"
            self.writer.write_line("finding", rule="queries", message=message)
        return response

    def request_lines(self, connection: Connection, path: str) -> tuple[Response, list[dict[str, Any]] | None]:
        """Returns no lines after a refusal, or if the last line is an error."""
        response = self.send_query(connection, path)
        lines = response.parse_lines() if response.status == 200 else None
        if lines is None or any("error" in line for line in lines):
            return response, None
        for record in (line for line in lines if "id" in line):
            self.readers.check_record(self.node, record)
        return response, lines

    def request_page(self, connection: Connection, generator: random.Random) -> None:
        if len(recent_lines := list(self.readers.recent_lines.copy())) < 2:
            return
        start, end = sorted(generator.sample(range(len(recent_lines)), 2))
        record_filter = generate_filter(generator, self.sender_names)
        for name in ("since", "until"):
            if generator.random() < 0.2 and (timestamp := generator.choice(recent_lines[start:end]).timestamp):
                record_filter[name] = [format_time(parse_micros(timestamp))]
        after, before, last = recent_lines[start].cursor, recent_lines[end].cursor, generator.choice([0, 0, 1, 20])
        query = f"after={after}&before={before}&payload=false{encode_filter(record_filter)}"
        _, lines = self.request_lines(connection, f"/v1/deliveries?{query}{f'&last={last}' if last else ''}")
        if lines is not None:
            fields = {"after": after, "before": before, "last": last, "filter": record_filter, "time": time.time()}
            converted = [convert_line(line) for line in lines if "heartbeat" not in line]
            self.writer.write_line("page", node=self.node.index, lines=converted, **fields)

    def read_state(self, connection: Connection, record_filter: Filter) -> tuple[str, list[dict[str, Any]] | None]:
        """Returns the end cursor and the entries."""
        response, entries = self.request_lines(connection, f"/v1/state?payload=false{encode_filter(record_filter)}")
        return response.headers.get("nuhaven-end-cursor", ""), entries

    def record_state(self, source: str, record_filter: Filter, ids: list[str], **fields: object) -> None:
        self.writer.write_line("state", source=source, node=self.node.index, filter=record_filter, ids=ids, **fields)

    def request_state(self, connection: Connection, generator: random.Random) -> None:
        record_filter, start = generate_filter(generator, self.sender_names), time.time()
        end_cursor, entries = self.read_state(connection, record_filter)
        # A node's first answer after an outage is the most likely one to be outdated.
        while entries is None:
            if self.readers.stopped.wait(RETRY_INTERVAL_SECONDS):
                return
            record_filter, start = {}, time.time()
            end_cursor, entries = self.read_state(connection, record_filter)
        end = time.time()
        # Cursors are opaque, so the line after the end cursor gives its position.
        time.sleep(POLL_INTERVAL_SECONDS)
        _, lines = self.request_lines(connection, f"/v1/deliveries?after={end_cursor}&state=false&limit=1")
        position = {"next_cursor": lines[0].get("gap", lines[0])["cursor"]} if lines else {}
        self.record_state("state", record_filter, [entry["id"] for entry in entries], start=start, end=end, **position)
        if entries:
            oldest_entries = sorted(entries, key=lambda entry: entry["timestamp"])[:16]
            self.entry_ids[:] = [entry["id"] for entry in oldest_entries]
            self.look_up_entry(connection, generator.choice(oldest_entries))

    def look_up_entry(self, connection: Connection, entry: dict[str, Any]) -> None:
        response, is_listed = self.send_query(connection, f"/v1/messages/{entry['id']}?header=true"), False
        if response.status == 200:
            self.readers.check_record(self.node, response.body)
        elif response.status == 404:
            _, entries = self.read_state(connection, {"sender": [entry["sender"]], "subject": [entry["subject"]]})
            is_listed = any(other["id"] == entry["id"] for other in entries or [])
        fields = {"id": entry["id"], "status": response.status, "is_listed_afterwards": is_listed}
        self.writer.write_line("entry_lookup", node=self.node.index, **fields)

    def request_feed(self, connection: Connection, generator: random.Random) -> None:
        record_filter, start = generate_filter(generator, self.sender_names), time.time()
        source, file_name = generator.choice([("atom", "cap.atom"), ("geojson", "current.geojson")])
        if source == "atom":
            record_filter.pop("content_type", None)
        response = self.send_query(connection, f"/v1/feeds/{file_name}?{encode_filter(record_filter)[1:]}")
        end = time.time()
        if response.status != 200:
            return
        if source == "atom":
            ids = [match.decode() for match in ATOM_ID_PATTERN.findall(response.content)]
            record_filter["content_type"] = [CAP_TYPE]
        else:
            ids = [feature["properties"]["message_id"] for feature in json.loads(response.content)["features"]]
        self.record_state(source, record_filter, ids, start=start, end=end)

    def request_receipts(self, connection: Connection, generator: random.Random) -> None:
        """Half of the requests name the latest message, which some members may lack."""
        ids = [line.id for line in self.readers.recent_lines.copy() if line.id]
        if not ids:
            return
        message_id, start = generator.choice([ids[-1], generator.choice(ids)]), time.time()
        response = connection.send_request(f"/v1/messages/{message_id}/receipts")
        if response.status == 200:
            fields = {"node": self.node.index, "id": message_id, "start": start, "end": time.time()}
            self.writer.write_line("receipts", **fields, **response.body)

    def run_queries(self, generator: random.Random) -> None:
        connection = Connection(self.readers.federation, self.node)
        while not self.readers.stopped.wait(QUERY_INTERVAL_SECONDS):
            generator.choice([self.request_page, self.request_state, self.request_feed])(connection, generator)

    def run_surveys(self, generator: random.Random) -> None:
        connection = Connection(self.readers.federation, self.node)
        while not self.readers.stopped.wait(generator.uniform(0, 6 * QUERY_INTERVAL_SECONDS)):
            self.request_receipts(connection, generator)

    def follow_state(self, connection: Connection, record_filter: Filter) -> None:
        """Keeps a copy of the state as docs/current-state.md describes it, until it must read the state again."""
        read_time = snapshot_time = time.time()
        cursor, records = self.read_state(connection, record_filter)
        entries = {(record["sender_id"], record["subject"]): record for record in records or []}
        snapshot_count = 0
        while records is not None and not self.readers.stopped.wait(POLL_INTERVAL_SECONDS):
            query = f"follow=true&payload=false&state=true&after={cursor}{encode_filter(record_filter)}"
            for line in connection.stream_lines(f"/v1/deliveries?{query}"):
                if "gap" in line or line.get("error", {}).get("status") in (409, 410):
                    return
                if "id" not in line:
                    continue
                cursor = line["cursor"]
                apply_record(entries, line)
                if (now := time.time()) > snapshot_time + SNAPSHOT_INTERVAL_SECONDS:
                    snapshot_time, snapshot_count = now, snapshot_count + 1
                    current = (entry for entry in entries.values() if not has_expired(entry, now))
                    fields = {"start": now, "end": now, "read_time": read_time, "last_cursor": cursor}
                    self.record_state("follower", record_filter, [entry["id"] for entry in current], **fields)
                    if snapshot_count == SNAPSHOTS_PER_FILTER:
                        return

    def run_follower(self, generator: random.Random) -> None:
        connection = Connection(self.readers.federation, self.node)
        while not self.readers.stopped.wait(POLL_INTERVAL_SECONDS):
            self.follow_state(connection, generate_filter(generator, self.sender_names))


def apply_record(entries: dict[tuple[int, str], dict[str, Any]], record: dict[str, Any]) -> None:
    if "cancel" in record or "leaves_filter" in record:
        entries.pop((record["sender_id"], record["subject"]), None)
    elif "subject" in record:
        entries[record["sender_id"], record["subject"]] = record


def has_expired(record: dict[str, Any], now: float) -> bool:
    return "expires" in record and decode_attributes(record)["expires"] / 1e6 <= now
