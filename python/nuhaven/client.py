"""Requests to one node."""

import contextlib
import logging
import os
import re
import time
from collections.abc import Iterable, Iterator
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import msgspec

from . import _native
from .documents import NO_FILTER, Delivery, DeliveryReceipts, Filter, Receipt, Record, Status, Update
from .errors import NodeError, PublishError

FilePath = str | os.PathLike[str]
TEXT_TYPE = "text/plain; charset=utf-8"
OTHER_CHARSET = re.compile(r"""\s*;\s*charset=(?!"?utf-?8\b)[^;]*""", re.IGNORECASE)
OTHER_XML_ENCODING = re.compile(r"""<\?xml[^>]*\sencoding\s*=\s*["'](?!utf-?8["'])""", re.IGNORECASE)
RECOVERY_TIMEOUT_SECONDS = 10
RECOVERY_POLL_SECONDS = 0.25
MAX_LAG_MS = 5000
LOGGER = logging.getLogger("nuhaven")


class State(list[Delivery]):
    """The entries of the current state."""

    is_incomplete: bool = False
    """Entries may be absent or outdated."""
    incomplete_senders: tuple[str, ...] = ()
    """The names of the senders of which entries are lost or refused."""


class Client:
    """A connection pool for one node. Threads may share it, and it survives a fork."""

    def __init__(
        self,
        url: str,
        token: str | None = None,
        *,
        token_file: FilePath | None = None,
        roster_file: FilePath | None = None,
        ca_file: FilePath | None = None,
    ) -> None:
        """Create a client for a `url` such as "http://127.0.0.1:7001". Plain HTTP is refused beyond loopback.

        The token is `token`, the content of `token_file`, or else the variable NUHAVEN_TOKEN. With `roster_file`, a
        signed roster of any version from the authorities, every delivery is verified. `ca_file` replaces the system's
        root certificates.
        """
        if token is not None and token_file is not None:
            raise ValueError("pass token or token_file, not both")
        if token is None:
            token = os.environ.get("NUHAVEN_TOKEN") if token_file is None else Path(token_file).read_text("utf-8-sig")
        if token is None:
            raise ValueError("the client needs a token; pass token or token_file, or set NUHAVEN_TOKEN")
        certificates, roster = (None if path is None else Path(path).read_bytes() for path in (ca_file, roster_file))
        self._arguments = (url, token.strip(), certificates, roster)
        self._pool = (os.getpid(), _native.Client(*self._arguments))

    def publish(self, update: Update | str | bytes, *, timeout: float = 10, queue: bool = False) -> Receipt:
        """Publish one update, as `publish_batch` does."""
        return self.publish_batch([update], timeout=timeout, queue=queue)[0]

    def publish_batch(
        self, updates: Iterable[Update | str | bytes], *, timeout: float = 10, wait: bool = True, queue: bool = False
    ) -> list[Receipt]:
        """Publish `updates` in order, each once, and return their receipts, or raise PublishError.

        Transient errors are retried until `timeout` seconds pass without progress. Each request of up to 8,192 updates
        also waits that long until they are saved, unless `wait` is false. With `queue`, a recovering node accepts them.
        """
        if isinstance(updates, str | bytes):
            raise TypeError("updates is a single payload; pass a list, or call publish")
        lines = msgspec.json.Encoder().encode_lines([_encode_text(update) for update in updates])
        answers, failure = self._get_native().publish_batch(lines, timedelta(seconds=timeout), wait, queue)
        receipts = msgspec.json.decode(answers, type=list[Receipt], strict=False)
        if failure is None:
            return receipts
        (message, code, is_transient), is_outcome_unknown, remaining = failure
        error = PublishError(f"update {len(receipts)}: {message}", code, is_transient)
        error.receipts, error.is_outcome_unknown = receipts, is_outcome_unknown
        error.remaining = [_restore_update(fields) for fields in msgspec.json.decode(remaining)]
        raise error

    def get_message(self, id: str) -> Delivery:
        """Return a delivered message."""
        return msgspec.json.decode(self._get_native().get_message(id), type=Delivery, strict=False)

    def get_receipts(self, id: str) -> DeliveryReceipts:
        """Ask every member whether it has delivered a message. At the node's rate limit, wait for up to 10 s."""
        return msgspec.json.decode(self._get_native().get_receipts(id), type=DeliveryReceipts)

    def get_state(self, filter: Filter = NO_FILTER, *, provisional: bool = False) -> State:
        """Return the latest update of each sender and subject that matches `filter`, unless it is cancelled or expired.

        A node that is behind or fetches entries raises NodeError with the code "state_incomplete", unless
        `provisional`. An answer that may lack entries has `is_incomplete`, and logs a warning.
        """
        entries, senders, warning = self._get_native().get_state(msgspec.json.encode(filter), provisional)
        state = State(msgspec.json.decode(entries, type=list[Delivery], strict=False))
        state.is_incomplete, state.incomplete_senders = warning is not None, tuple(senders)
        if warning is not None:
            LOGGER.warning("%s", warning)
        return state

    def follow_state(self, filter: Filter = NO_FILTER) -> Iterator[Delivery]:
        """Yield the entries that match `filter`, and then each change, also across restarts and disk losses.

        A record replaces the entry of its sender and subject, or with `cancel` or `leaves_filter` removes it.
        """
        follower = self._get_native().follow_state(msgspec.json.encode(filter))
        while True:
            record, warning = follower.read_event()
            if record is not None:
                yield msgspec.json.decode(record, type=Delivery, strict=False)
            if warning is not None:
                LOGGER.warning("%s", warning)

    def list_history(self, filter: Filter = NO_FILTER, *, limit: int = 20, provisional: bool = False) -> list[Record]:
        """Return the newest `limit` records that match `filter`, oldest first.

        Unless `provisional`, it waits 10 s for a node that is recovering, and then raises NodeError with that code.
        """
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while (status := self.get_status()).state == "recovering" and not provisional:
            if time.monotonic() >= deadline:
                message = "the node is recovering, so its log may lack records; retry, or pass provisional=True"
                raise NodeError(message, "recovering", is_transient=True)
            time.sleep(RECOVERY_POLL_SECONDS)
        if status.state != "ready" or status.lag_ms > MAX_LAG_MS:
            LOGGER.warning("the node's log may be incomplete (state %s, lag %d ms)", status.state, status.lag_ms)
        records = self._get_native().list_history(msgspec.json.encode(filter), limit)
        return msgspec.json.decode(records, type=list[Record], strict=False)

    def get_checkpoint(self) -> str:
        """Return the checkpoint from which a Subscription gets only the records that this node delivers from now on."""
        return self._get_native().get_checkpoint().decode()

    def get_status(self) -> Status:
        """Return the node's health."""
        return msgspec.json.decode(self._get_native().get_status(), type=Status)

    def _get_native(self) -> _native.Client:
        # The connections of a parent process are not usable after a fork.
        if self._pool[0] != os.getpid():
            self._pool = (os.getpid(), _native.Client(*self._arguments))
        return self._pool[1]


def _encode_text(update: Update | str | bytes) -> Update:
    """Return an update whose payload is bytes."""
    if not isinstance(update, Update):
        update = Update(update)
    if not isinstance(update.payload, str):
        return update
    content_type = OTHER_CHARSET.sub("; charset=utf-8", update.content_type or TEXT_TYPE)
    # The parameter overrides a declaration that names the encoding of the text's source file.
    if "charset=" not in content_type.lower() and OTHER_XML_ENCODING.match(update.payload):
        content_type += "; charset=utf-8"
    return msgspec.structs.replace(update, payload=update.payload.encode(), content_type=content_type)


def _restore_update(fields: dict[str, Any]) -> Update:
    """Convert a line of a batch. It keeps a time that is invalid, so that the caller can correct it."""
    types = {"payload": bytes, "bbox": tuple[float, float, float, float], "links": tuple[str, ...]}
    for name in types.keys() & fields.keys():
        fields[name] = msgspec.convert(fields[name], types[name])
    for name in {"expires", "first_attempt"} & fields.keys():
        with contextlib.suppress(msgspec.ValidationError):
            fields[name] = msgspec.convert(fields[name], datetime)
    return Update(**fields)
