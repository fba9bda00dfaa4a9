"""The documents of the HTTP API."""

from collections.abc import Sequence
from datetime import datetime
from typing import Literal

from msgspec import Struct

from . import _native

Priority = Literal["routine", "important", "urgent"]
BoundingBox = tuple[float, float, float, float]
"""West, south, east and north in degrees."""


class _UpdatePayload(Struct, omit_defaults=True):
    payload: bytes | str = b""


class Update(_UpdatePayload, kw_only=True):
    """An update to publish. Text is encoded as UTF-8, and a payload above 64 KiB is compressed.

    Every time needs a time zone.
    """

    content_type: str | None = None
    """By default plain text for a `str`, and application/octet-stream for `bytes`.

    A `str` gets `charset=utf-8` if this type or its XML declaration names another encoding.
    """
    links: Sequence[str] = ()
    """The ids of messages that every node must deliver before this one."""
    subject: str | None = None
    cancel: bool | None = None
    expires: datetime | None = None
    priority: Priority | None = None
    bbox: BoundingBox | None = None
    file_name: str | None = None
    payload_encoding: Literal["gzip"] | None = None
    """Set it if `payload` is compressed already."""
    derive: bool = False
    """Whether the node validates a CAP alert or GeoJSON, and takes links and unstated attributes from it."""
    idempotency_key: str | None = None
    """Publishing again with this key and token at this node returns the same update. By default it is random."""
    first_attempt: datetime | None = None
    """When `idempotency_key` was first used. A node that may have forgotten the key since then refuses the update."""


class Receipt(Struct, frozen=True):
    """The response to an update. In every state, the update is on the node's disk, and the node sends it by itself."""

    id: str
    """The message id, or `outbox_id` while the update is queued."""
    outbox_id: str
    sender: str
    state: Literal["saved", "pending", "queued"]
    seq: int | None = None
    provisional: bool = False
    warnings: tuple[str, ...] = ()


class Delivery(Struct, frozen=True, kw_only=True, tag=True):
    """A delivered update. Its content and attributes come from a member that may be hostile."""

    id: str
    sender: str
    sender_id: int
    seq: int
    origin_seq: int | None = None
    prev: str | None
    links: tuple[str, ...]
    unverified_links: tuple[str, ...] = ()
    timestamp: datetime
    """By the sender's clock."""
    delivered_at: datetime
    content_type: str
    payload: bytes
    """As signed, and so possibly compressed. See `content` and `text`."""
    subject: str | None = None
    cancel: bool = False
    expires: datetime | None = None
    priority: Priority = "routine"
    bbox: BoundingBox | None = None
    file_name: str | None = None
    """It may be any path."""
    payload_encoding: Literal["gzip"] | None = None
    late: bool = False
    possible_duplicate: bool = False
    leaves_filter: bool = False
    """Only `Client.follow_state` sets it: this sender and subject have no matching entry any more."""

    @property
    def content(self) -> bytes | None:
        """The expanded payload, or None if a hostile sender's gzip is malformed or exceeds 1 MiB."""
        return _native.expand_gzip(self.payload) if self.payload_encoding else self.payload

    @property
    def text(self) -> str | None:
        """`content` in the charset of `content_type`, by default UTF-8, or None if it is not such text."""
        content = self.content
        return None if content is None else _native.decode_text(content, self.content_type)


class Gap(Struct, frozen=True, tag=True):
    """Updates of one sender that the node will never deliver, usually because every member has pruned them."""

    sender: str
    sender_id: int
    first_seq: int
    last_seq: int


Record = Delivery | Gap


class Filter(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Selects the records that match every field that is set, and one value of each sequence."""

    senders: Sequence[str] = ()
    content_types: Sequence[str] = ()
    """Such as "text/plain" or "image/*"."""
    subjects: Sequence[str] = ()
    """Such as "road/9" or "road/*"."""
    min_priority: Priority = "routine"
    bbox: BoundingBox | None = None
    near: tuple[float, float, float] | None = None
    """Latitude, longitude and radius in meters."""
    since: datetime | None = None
    until: datetime | None = None


NO_FILTER = Filter()


class DeliveryReceipts(Struct, frozen=True):
    """The names of the members, by their own statements about one message."""

    delivered: list[str]
    missing: list[str]
    unreachable: list[str]


class Status(Struct, frozen=True):
    """The health of a node."""

    name: str
    state: Literal["recovering", "ready", "cut_off"]
    lag_ms: int
    roster_version: int
    member_count: int
