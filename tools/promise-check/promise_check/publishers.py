"""The clients that publish at one node."""

import random
import threading
import time
from collections import deque
from dataclasses import dataclass, replace
from pathlib import Path
from urllib.parse import urlencode

from .connection import NO_RESPONSE, NOT_SENT, Connection, Response
from .federation import Node
from .record import RecordWriter
from .updates import clamp_size, derive_attributes, encode_attributes, format_time, generate_key, generate_payload

RETRY_INTERVAL_SECONDS = 0.25
# How long after the end of the workload a client repeats a request that its node refuses.
RETRY_GRACE_SECONDS = 20
PAYLOAD_SIZE_WEIGHTS = {(0, 0): 2, (1, 500): 60, (500, 4000): 33, (4000, 30000): 4, (65536, 65536): 1}
LINK_COUNT_WEIGHTS = {0: 100, 1: 70, 3: 29, 64: 1}
FAILURES = {
    "outcome_unknown": "outcome_unknown",
    "unverifiable_retry": "outcome_unknown",
    "unknown_message": "outcome_unknown",
    "unknown_link": "unknown_link",
    "revoked": "retired",
}


@dataclass(frozen=True)
class Workload:
    duration: float
    rate: float
    seed: int
    max_payload_size: int
    # Releases up to 0.6.0 refuse the parameter first_attempt.
    has_first_attempt: bool
    # Whether clients use attributes and the features of release 0.8.0.
    has_features: bool
    # The executable for `nuhaven subscribe`, and whether clients also use the Python package.
    binary: Path | None
    has_package: bool
    # The Unix time until which the nodes run an earlier release. Until then, requests have only its parameters.
    upgrade_time: float = 0

    def __post_init__(self) -> None:
        if self.duration <= 0 or self.rate <= 0:
            raise ValueError(f"duration {self.duration} and rate {self.rate} must be positive")


@dataclass(frozen=True)
class Publication:
    """`key` is the idempotency key and the content type, and determines the payload and the attributes."""

    key: str
    size: int
    links: list[str]
    timeout_ms: int
    may_queue: bool
    first_attempt: str | None = None


def encode_query(key: str) -> str:
    """Returns the attributes of the update `key` as query parameters, each with a leading ampersand."""
    attributes = encode_attributes(derive_attributes(key))
    if "bbox" in attributes:
        attributes["bbox"] = ",".join(map(str, attributes["bbox"]))
    if "cancel" in attributes:
        attributes["cancel"] = "true"
    return f"&{urlencode(attributes)}" if attributes else ""


def convert_response(response: Response) -> object:
    """Returns the oracle's form of the response to a publish request or an outbox lookup."""
    body = response.body
    if body.get("state") in ("queued", "pending", "saved"):
        return {body["state"]: body["id"]}
    if response.status in (403, 429, 503):
        return "refused"
    if response.status == NO_RESPONSE or body.get("provisional"):
        return "lost"
    # A publish response has no `error`, and has this state only if the member may no longer publish.
    code = body.get("error", {"code": "revoked"})["code"] if body.get("state") == "failed" else body.get("code")
    return {"failed": FAILURES.get(str(code), "other")}


class Publishers:
    def __init__(
        self, federation: Path, node: Node, writer: RecordWriter, workload: Workload, is_pruning: bool
    ) -> None:
        self.federation = federation
        self.node = node
        self.writer = writer
        self.workload = workload
        self.is_pruning = is_pruning
        # The cursor client adds to it.
        self.delivered_ids: deque[str] = deque(maxlen=64)
        # Old entries of the current state, whose records may be pruned.
        self.entry_ids: list[str] = []
        self.saved_publications: deque[Publication] = deque(maxlen=200)
        self.saved_lock = threading.Lock()
        self.accepted_publications: dict[str, Publication] = {}

    def is_upgraded(self) -> bool:
        return time.time() > self.workload.upgrade_time

    def send_request(self, connection: Connection, publication: Publication, payload: bytes) -> Response:
        query = f"timeout_ms={publication.timeout_ms}" + "".join(f"&link={link}" for link in publication.links)
        query += encode_query(publication.key)
        if publication.may_queue and self.is_upgraded():
            query += "&queue=true"
        if publication.first_attempt and self.workload.has_first_attempt and self.is_upgraded():
            query += f"&first_attempt={publication.first_attempt}"
        headers = {"Content-Type": publication.key, "Idempotency-Key": publication.key}
        response = connection.send_request(f"/v1/messages?{query}", payload, headers)
        if response.status in (429, 503) and "retry-after" not in response.headers:
            self.writer.write_violation("liveness", f"{self.node.name} answered {response.body} without Retry-After")
        return response

    def record_exchange(self, publication: Publication, links: list[str] | None, start: float, result: object) -> None:
        fields = {"key": publication.key, "size": publication.size, "links": links, "start": start, "end": time.time()}
        self.writer.write_line("exchange", node=self.node.index, response=result, **fields)
        if (
            links is not None
            and isinstance(result, dict)
            and (update_id := result.get("queued") or result.get("pending"))
        ):
            self.accepted_publications[update_id] = publication

    def send_publication(self, connection: Connection, publication: Publication) -> Response:
        start = time.time()
        response = self.send_request(connection, publication, generate_payload(publication.key, publication.size))
        if response.status != NOT_SENT:
            self.record_exchange(publication, publication.links, start, convert_response(response))
        return response

    def create_publication(self, generator: random.Random, pending_link: str | None) -> Publication:
        (size_range,) = generator.choices(list(PAYLOAD_SIZE_WEIGHTS), list(PAYLOAD_SIZE_WEIGHTS.values()))
        (link_count,) = generator.choices(list(LINK_COUNT_WEIGHTS), list(LINK_COUNT_WEIGHTS.values()))
        entry_ids = self.entry_ids.copy() if generator.random() < 0.02 else []
        candidates = [*filter(None, [pending_link]), *entry_ids[:1], *reversed(self.delivered_ids.copy())]
        key = generate_key(generator, time.time() if self.workload.has_features else None)
        if derive_attributes(key).get("priority") == "urgent":
            self.writer.write_line("urgent", key=key)
        return Publication(
            key=key,
            size=clamp_size(key, min(generator.randint(*size_range), self.workload.max_payload_size)),
            links=list(dict.fromkeys(candidates))[:link_count],
            timeout_ms=0 if generator.random() < 0.3 else 2000,
            may_queue=generator.random() < 0.5,
        )

    def run_publisher(self, generator: random.Random, rate: float, end_time: float) -> None:
        """Retries until 201, except that half of the publications end at a 202 and a tenth at a lost first response."""
        connection = Connection(self.federation, self.node)
        next_time, pending_link = time.time(), None
        while (next_time := max(next_time, time.time() - 2) + generator.expovariate(rate)) < end_time:
            time.sleep(max(0, next_time - time.time()))
            publication = self.create_publication(generator, pending_link)
            retried_statuses = {NOT_SENT, NO_RESPONSE, 403, 429, 503, *([202] if generator.random() < 0.5 else [])}
            first_attempt = format_time(time.time_ns() // 1000)
            response, attempt_count = self.send_publication(connection, publication), 1
            publication = replace(publication, timeout_ms=2000, first_attempt=first_attempt)
            if response.status == NO_RESPONSE and generator.random() < 0.1:
                retried_statuses.clear()
            while response.status in retried_statuses:
                if time.time() >= end_time + (0 if response.status == NOT_SENT else RETRY_GRACE_SECONDS):
                    return
                time.sleep(RETRY_INTERVAL_SECONDS)
                response, attempt_count = self.send_publication(connection, publication), attempt_count + 1
            if response.status == 201:
                with self.saved_lock:
                    self.saved_publications.append(publication)
            pending_link = response.body["id"] if response.status == 202 and self.is_upgraded() else None
            if attempt_count > 2 or generator.random() < 0.1:
                self.repeat_saved_key(connection, generator)

    def repeat_saved_key(self, connection: Connection, generator: random.Random) -> None:
        """A node refuses other content under a key, unless that may have expired and the request hides its age."""
        with self.saved_lock:
            if not self.saved_publications:
                return
            saved = generator.choice(self.saved_publications)
        may_be_new = self.is_pruning and not (self.workload.has_first_attempt and self.is_upgraded())
        if may_be_new or generator.random() < 0.8:
            self.send_publication(connection, saved)
            return
        response = self.send_request(connection, replace(saved, may_queue=False), generator.randbytes(32))
        if response.status in (201, 202):
            self.writer.write_violation("idempotency", f"{self.node.name} accepted other content under {saved.key}")

    def read_outbox(self) -> None:
        connection = Connection(self.federation, self.node)
        for message_id, publication in self.accepted_publications.items():
            start, response = time.time(), connection.send_request(f"/v1/outbox/{message_id}")
            if response.status != NOT_SENT:
                self.record_exchange(publication, None, start, convert_response(response))
