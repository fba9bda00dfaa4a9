"""A client that publishes batches at one node. Each line also goes to the oracle as a request of its own."""

import base64
import json
import random
import time
from dataclasses import replace

from ..connection import NO_RESPONSE, NOT_SENT, Connection, Response
from ..publishers import RETRY_GRACE_SECONDS, RETRY_INTERVAL_SECONDS, Publication, Publishers, convert_response
from ..record import RecordWriter
from ..updates import derive_attributes, encode_attributes, format_time, generate_payload

MAX_LINE_COUNT = 40
INVALID_FIELDS = ({"bbox": [0, 95, 1, 96]}, {"priority": "highest"}, {"subject": ""}, {"payload": "?"})


def encode_line(publication: Publication) -> dict[str, object]:
    return {
        "payload": base64.b64encode(generate_payload(publication.key, publication.size)).decode(),
        "content_type": publication.key,
        "idempotency_key": publication.key,
        "links": publication.links,
        **({"first_attempt": publication.first_attempt} if publication.first_attempt else {}),
        **encode_attributes(derive_attributes(publication.key)),
    }


class BatchPublisher:
    def __init__(self, publishers: Publishers, writer: RecordWriter, generator: random.Random) -> None:
        self.publishers = publishers
        self.writer = writer
        self.generator = generator
        self.connection = Connection(publishers.federation, publishers.node)

    def send_batch(self, publications: list[Publication], invalid_index: int | None) -> bool:
        """The first publication has the query parameters. Returns whether the client must retry."""
        lines = [encode_line(publication) for publication in publications]
        if invalid_index is not None:
            lines[invalid_index] |= self.generator.choice(INVALID_FIELDS)
        path = f"/v1/batches?timeout_ms={publications[0].timeout_ms}&queue={json.dumps(publications[0].may_queue)}"
        body, start = "".join(json.dumps(line) + "\n" for line in lines).encode(), time.time()
        response = self.connection.send_request(path, body, {"Content-Type": "application/x-ndjson"})
        if response.status == NOT_SENT:
            return True
        if response.status != 200:
            results, codes = [convert_response(response)] * len(lines), None
        else:
            answers = response.parse_lines()
            errors = [None if "state" in answer else answer["error"] for answer in answers]
            codes = [error and error["code"] for error in errors]
            results = [
                convert_response(Response(error["status"] if error else 202, json.dumps(error or answer).encode()))
                for answer, error in zip(answers, errors, strict=True)
            ]
        for index, (publication, result) in enumerate(zip(publications, results, strict=False)):
            is_rejected = invalid_index is not None and index >= invalid_index
            is_rejected |= codes is not None and codes[index] == "not_attempted"
            self.publishers.record_exchange(
                publication, publication.links, start, "rejected" if is_rejected else result
            )
        keys = [publication.key for publication in publications]
        fields = {"time": start, "keys": keys, "codes": codes, "invalid_index": invalid_index}
        self.writer.write_line("batch", node=self.publishers.node.index, **fields)
        return response.status == NO_RESPONSE or any(result in ("refused", "lost") for result in results)

    def run_publisher(self, rate: float, end_time: float) -> None:
        """Publishes `rate` updates per second. After a refusal or a lost response, it sends the whole batch again."""
        while True:
            line_count = self.generator.randint(1, MAX_LINE_COUNT)
            time.sleep(min(self.generator.expovariate(rate / line_count), max(0, end_time - time.time())))
            if time.time() >= end_time:
                return
            publications = [self.publishers.create_publication(self.generator, None) for _ in range(line_count)]
            invalid_index = self.generator.randrange(line_count) if self.generator.random() < 0.2 else None
            first_attempt = format_time(time.time_ns() // 1000)
            while self.send_batch(publications, invalid_index) and time.time() < end_time + RETRY_GRACE_SECONDS:
                time.sleep(RETRY_INTERVAL_SECONDS)
                publications = [replace(publication, first_attempt=first_attempt) for publication in publications]
