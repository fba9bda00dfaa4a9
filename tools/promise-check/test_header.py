"""Each altered field of a signed record must be reported."""

import base64
import unittest
from typing import Any

from blake3 import blake3
from promise_check.header import list_forged_fields

PAYLOAD = b"Route 9 is closed"
PREV, LINK, PRIOR = "11" * 32, "22" * 32, "33" * 32
ATTRIBUTES = b"\x01\x06\x00road/9" + b"\x04\x01\x00\x02"


def create_record(version: int, prior_kind: int) -> dict[str, Any]:
    references = [PREV, LINK, PRIOR][: 3 if prior_kind == 2 else 2]
    header = b"".join(
        [
            bytes([version]) + bytes(16),
            (1).to_bytes(2, "little") + (7).to_bytes(8, "little"),
            (1_500_000).to_bytes(8, "little") + bytes(16),
            len(PAYLOAD).to_bytes(4, "little") + blake3(PAYLOAD).digest(),
            bytes([1, 1, 10]),
            bytes([prior_kind, 0, 0, len(ATTRIBUTES)]) + bytes(17) if version == 2 else b"",
            *(bytes(10) + bytes.fromhex(reference) for reference in references),
            ATTRIBUTES if version == 2 else b"",
            b"text/plain",
        ]
    )
    return {
        "id": blake3(header).hexdigest(),
        "header": header.hex(),
        "sender_id": 1,
        "seq": "7",
        "prev": [PREV, None, PRIOR][prior_kind],
        "links": [LINK],
        "content_type": "text/plain",
        "payload": base64.b64encode(PAYLOAD).decode(),
        "size": len(PAYLOAD),
        "timestamp": "1970-01-01T00:00:01.500000Z",
        **({"subject": "road/9", "priority": "urgent"} if version == 2 else {}),
    }


class HeaderTest(unittest.TestCase):
    def test_reports_each_altered_field(self) -> None:
        alterations: dict[str, object] = {
            "id": LINK,
            "sender_id": 0,
            "seq": "8",
            "prev": LINK,
            "links": [],
            "content_type": "text/html",
            "payload": "",
            "size": 0,
            "timestamp": "1970-01-01T00:00:01.500001Z",
        }
        for record in (create_record(1, 0), create_record(2, 0), create_record(2, 1), create_record(2, 2)):
            self.assertEqual(list_forged_fields(record), [])
            self.assertEqual(list_forged_fields(record | {"links": [], "unverified_links": [LINK]}), [])
            self.assertEqual(list_forged_fields(record | {"seq": "9", "origin_seq": "7"}), [])
            for attribute in ({"subject": "road/8"}, {"priority": "important"}, {"cancel": True}):
                self.assertEqual(list_forged_fields(record | attribute), ["attributes"])
            for name, value in alterations.items():
                self.assertEqual(list_forged_fields(record | {name: value}), [name])
