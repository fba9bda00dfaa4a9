"""Compares a delivery record with its signed header, as docs/clients.md describes it. The oracle verifies signatures."""

import base64
import struct
from collections.abc import Callable
from typing import Any

from blake3 import blake3

from .updates import PRIORITIES, Attributes, decode_attributes, parse_micros

FIXED_FIELDS = struct.Struct("<B16xHQQ16xI32sBBB")
FORMAT_2_FIELDS = struct.Struct("<B2xH16x")
REFERENCE = struct.Struct("<10x32s")
PRIOR_IS_PREV, PRIOR_IS_ABSENT, PRIOR_IS_STATED = range(3)
ATTRIBUTE_PREFIX = struct.Struct("<BH")
# The name and the decoder of each kind.
ATTRIBUTE_KINDS: dict[int, tuple[str, Callable[[bytes], object]]] = {
    1: ("subject", bytes.decode),
    2: ("cancel", lambda value: not value),
    3: ("expires", lambda value: int.from_bytes(value, "little")),
    4: ("priority", lambda value: PRIORITIES[value[0]]),
    5: ("bbox", lambda value: list(struct.unpack("<4d", value))),
    6: ("file_name", bytes.decode),
    7: ("payload_encoding", {b"\x01": "gzip"}.get),
}


def parse_attributes(encoded: bytes) -> Attributes:
    attributes = {}
    while encoded:
        kind, size = ATTRIBUTE_PREFIX.unpack_from(encoded)
        name, decode_value = ATTRIBUTE_KINDS[kind]
        encoded = encoded[ATTRIBUTE_PREFIX.size :]
        attributes[name], encoded = decode_value(encoded[:size]), encoded[size:]
    return attributes


def list_signed_links(record: dict[str, Any]) -> list[str]:
    return sorted(record["links"] + record.get("unverified_links", []))


def list_forged_fields(record: dict[str, Any]) -> list[str]:
    """`record` must have its header. Its payload is compared if it has one."""
    encoded = bytes.fromhex(record["header"])
    version, sender_id, seq, micros, size, payload_hash, prev_count, link_count, type_size = FIXED_FIELDS.unpack_from(
        encoded
    )
    offset, prior_kind, attributes_size = FIXED_FIELDS.size, PRIOR_IS_PREV, 0
    if version > 1:
        prior_kind, attributes_size = FORMAT_2_FIELDS.unpack_from(encoded, offset)
        offset += FORMAT_2_FIELDS.size
    end = offset + (prev_count + link_count + (prior_kind == PRIOR_IS_STATED)) * REFERENCE.size
    ids = [fields[0].hex() for fields in REFERENCE.iter_unpack(encoded[offset:end])]
    priors = {PRIOR_IS_PREV: ids[:prev_count], PRIOR_IS_ABSENT: [], PRIOR_IS_STATED: ids[-1:]}[prior_kind]
    comparisons = {
        "id": record["id"] == blake3(encoded).hexdigest(),
        "sender_id": record["sender_id"] == sender_id,
        "seq": int(record.get("origin_seq", record["seq"])) == seq,
        "prev": record["prev"] == next(iter(priors), None),
        "links": list_signed_links(record) == sorted(ids[prev_count : prev_count + link_count]),
        "timestamp": parse_micros(record["timestamp"]) == micros,
        "content_type": record["content_type"] == encoded[len(encoded) - type_size :].decode(),
        "attributes": decode_attributes(record) == parse_attributes(encoded[end : end + attributes_size]),
        "size": record["size"] == size,
        "payload": "payload" not in record or blake3(base64.b64decode(record["payload"])).digest() == payload_hash,
    }
    return [name for name, is_equal in comparisons.items() if not is_equal]
