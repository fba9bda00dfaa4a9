"""Each altered field of a signed record must be reported."""

import unittest
from dataclasses import replace

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from promise_check.header import compute_digest, decode_header, list_forged_fields
from promise_check.history import Delivery

PAYLOAD = b"Route 9 is closed"
PREV, LINK = "11" * 32, "22" * 32
HEADER = b"".join(
    [
        b"\x01" + bytes(16),
        (1).to_bytes(2, "little") + (7).to_bytes(8, "little"),
        (1_500_000).to_bytes(8, "little") + bytes(16),
        len(PAYLOAD).to_bytes(4, "little") + blake3(PAYLOAD).digest(),
        bytes([1, 1, 10]),
        bytes(10) + bytes.fromhex(PREV) + bytes(10) + bytes.fromhex(LINK),
        b"text/plain",
    ]
)
KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
SIGNATURE = KEY.sign(blake3(HEADER).digest())
SIGNING_KEYS = [("a", ""), ("b", KEY.public_key().public_bytes_raw().hex())]
RECORD = Delivery(
    *("final", "a", 0, 0, ""),
    id=blake3(HEADER).hexdigest(),
    sender="b",
    seq=7,
    prev=PREV,
    links=[LINK],
    key="text/plain",
    digest=compute_digest(PAYLOAD),
    size=len(PAYLOAD),
    timestamp="1970-01-01T00:00:01.500000Z",
)


class HeaderTest(unittest.TestCase):
    def test_reports_each_altered_field(self) -> None:
        for record, expected in (
            (RECORD, []),
            (replace(RECORD, links=[], unverified_links=[LINK]), []),
            (replace(RECORD, id=LINK), ["id"]),
            (replace(RECORD, sender="a"), ["sender"]),
            (replace(RECORD, seq=8), ["seq"]),
            (replace(RECORD, prev=None), ["prev"]),
            (replace(RECORD, links=[]), ["links"]),
            (replace(RECORD, key="text/html"), ["content_type"]),
            (replace(RECORD, digest=compute_digest(b"Route 9 is open")), ["payload"]),
            (replace(RECORD, size=0), ["size"]),
            (replace(RECORD, timestamp="1970-01-01T00:00:01.500001Z"), ["timestamp"]),
        ):
            self.assertEqual(list_forged_fields(record, decode_header(HEADER), SIGNATURE, SIGNING_KEYS), expected)

    def test_reports_signature_of_another_key(self) -> None:
        signature = Ed25519PrivateKey.from_private_bytes(b"\x01" * 32).sign(blake3(HEADER).digest())
        self.assertEqual(list_forged_fields(RECORD, decode_header(HEADER), signature, SIGNING_KEYS), ["signature"])
