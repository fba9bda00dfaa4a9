"""Decodes and verifies signed headers, as docs/clients.md describes them."""

import struct
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from functools import cache

from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .history import Delivery

FIXED_FIELDS = struct.Struct("<17xHQQ16xI32sBBx")
REFERENCE = struct.Struct("<10x32s")
DIGEST_SIZE = 12


def compute_digest(payload: bytes) -> str:
    return str(blake3(payload).hexdigest(DIGEST_SIZE))


@dataclass
class Header:
    id: str
    sender_id: int
    seq: int
    timestamp: datetime
    size: int
    digest: str
    prev: str | None
    links: list[str]
    content_type: str


def decode_header(encoded: bytes) -> Header:
    sender_id, seq, microseconds, size, payload_hash, prev_count, link_count = FIXED_FIELDS.unpack_from(encoded)
    content_type_offset = FIXED_FIELDS.size + (prev_count + link_count) * REFERENCE.size
    ids = [fields[0].hex() for fields in REFERENCE.iter_unpack(encoded[FIXED_FIELDS.size : content_type_offset])]
    return Header(
        id=blake3(encoded).hexdigest(),
        sender_id=sender_id,
        seq=seq,
        timestamp=datetime.fromtimestamp(0, UTC) + timedelta(microseconds=microseconds),
        size=size,
        digest=payload_hash[:DIGEST_SIZE].hex(),
        prev=ids[0] if prev_count else None,
        links=ids[prev_count:],
        content_type=encoded[content_type_offset:].decode(),
    )


@cache
def is_signature_valid(signing_key: str, signature: bytes, message_id: str) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(bytes.fromhex(signing_key)).verify(signature, bytes.fromhex(message_id))
    except InvalidSignature:
        return False
    return True


def list_forged_fields(
    record: Delivery, header: Header, signature: bytes, signing_keys: list[tuple[str, str]]
) -> list[str]:
    """`signing_keys` has the name and hex key of each member in the roster version of `record`, by member id."""
    sender, signing_key = signing_keys[header.sender_id]
    comparisons = {name: getattr(record, name) == getattr(header, name) for name in ("id", "seq", "prev", "size")} | {
        "sender": record.sender == sender,
        "payload": record.digest == header.digest,
        "content_type": record.key == header.content_type,
        "timestamp": datetime.fromisoformat(record.timestamp) == header.timestamp,
        "links": record.list_signed_links() == sorted(header.links),
        "signature": is_signature_valid(signing_key, signature, header.id),
    }
    return [name for name, is_equal in comparisons.items() if not is_equal]
