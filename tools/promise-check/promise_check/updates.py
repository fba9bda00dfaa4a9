"""An update's key determines its payload and attributes, so every reader can compare a record with its request.

The key is both the idempotency key and the content type. One with the parameter `created` has attributes.
"""

import gzip
import random
from datetime import UTC, datetime, timedelta
from functools import lru_cache
from typing import Any

from blake3 import blake3

ATTRIBUTE_NAMES = ("subject", "cancel", "expires", "priority", "bbox", "file_name", "payload_encoding")
PRIORITIES = ("routine", "important", "urgent")
CAP_TYPE = "application/cap+xml"
MEDIA_TYPE_WEIGHTS = {"test/plain": 70, "test/map": 10, "image/test": 15, CAP_TYPE: 5}
# Two share a corner, one crosses the antimeridian, one overlaps that, one is a point, and one has the pole.
AREAS = (
    [150, -34, 151, -33],
    [151, -33, 152, -32],
    [179, -18, -179, -17],
    [-179.5, -17.5, -178, -16],
    [10, 50, 10, 50],
    [-180, 80, 180, 90],
)
FREQUENT_SUBJECT_COUNT = 8
# These are replaced so seldom that their records are pruned first.
RARE_SUBJECT_COUNT = 150
LIFETIMES_SECONDS = (2, 20, 3600)
CAP_TEMPLATE = (
    '<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>{}</identifier><sender>test</sender>'
    "<sent>2027-01-01T00:00:00+00:00</sent><status>Actual</status><msgType>Alert</msgType><scope>Public</scope></alert>"
)
MIN_DOCUMENT_SIZE = 300
# A gzip member with one stored block has this much framing, and at most this size.
GZIP_OVERHEAD = 23
MAX_GZIP_SIZE = 16000
UNIX_EPOCH = datetime.fromtimestamp(0, UTC)

Attributes = dict[str, Any]


def parse_micros(timestamp: str) -> int:
    return (datetime.fromisoformat(timestamp) - UNIX_EPOCH) // timedelta(microseconds=1)


def format_time(micros: int) -> str:
    return (UNIX_EPOCH + timedelta(microseconds=micros)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def generate_key(generator: random.Random, creation_time: float | None) -> str:
    """Without `creation_time`, the update has no attributes."""
    if creation_time is None:
        return f"test/{generator.getrandbits(64):016x}"
    (media_type,) = generator.choices(list(MEDIA_TYPE_WEIGHTS), list(MEDIA_TYPE_WEIGHTS.values()))
    return f"{media_type};key={generator.getrandbits(64):016x};created={int(creation_time)}"


@lru_cache(maxsize=4096)
def derive_attributes(key: str) -> Attributes:
    """Returns the attributes that are set. `expires` is in Unix microseconds. Callers share the result."""
    _, has_attributes, creation_time = key.partition(";created=")
    if not has_attributes:
        return {}
    # Each is uniform in 0 to 255.
    subject_kind, number, cancel, expires, priority, area, file_name, encoding = blake3(b"@" + key.encode()).digest(8)
    attributes: Attributes = {}
    if subject_kind < 128:
        is_rare = subject_kind < 16
        attributes["subject"] = (
            f"shelter/{number % RARE_SUBJECT_COUNT}/süd" if is_rare else f"road/{number % FREQUENT_SUBJECT_COUNT}"
        )
        if cancel < 32:
            attributes["cancel"] = True
    if expires < 64:
        attributes["expires"] = (int(creation_time) + LIFETIMES_SECONDS[expires % len(LIFETIMES_SECONDS)]) * 1_000_000
    if priority < 64:
        attributes["priority"] = "urgent" if priority < 16 else "important"
    if area < 192:
        attributes["bbox"] = AREAS[area % len(AREAS)]
    if file_name < 16:
        attributes["file_name"] = f"../map {file_name}&%.png"
    if encoding < 16:
        attributes["payload_encoding"] = "gzip"
    return attributes


def encode_attributes(attributes: Attributes) -> Attributes:
    """Returns the fields of a batch line."""
    return attributes | ({"expires": format_time(attributes["expires"])} if "expires" in attributes else {})


def decode_attributes(record: dict[str, Any]) -> Attributes:
    attributes = {name: record[name] for name in ATTRIBUTE_NAMES if name in record}
    return attributes | ({"expires": parse_micros(record["expires"])} if "expires" in record else {})


def clamp_size(key: str, size: int) -> int:
    """Returns the nearest size for which `generate_payload` has a valid payload."""
    if "payload_encoding" in derive_attributes(key):
        return min(max(size, MIN_DOCUMENT_SIZE), MAX_GZIP_SIZE)
    return max(size, MIN_DOCUMENT_SIZE) if key.startswith(CAP_TYPE) else size


def generate_payload(key: str, size: int) -> bytes:
    is_compressed = "payload_encoding" in derive_attributes(key)
    content_size = size - GZIP_OVERHEAD * is_compressed
    if key.startswith(CAP_TYPE):
        content = CAP_TEMPLATE.format(blake3(key.encode()).hexdigest(8)).ljust(content_size).encode()
    else:
        content = bytes(blake3(key.encode()).digest(content_size))
    return gzip.compress(content, compresslevel=0, mtime=0) if is_compressed else content
