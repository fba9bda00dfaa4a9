"""Deliveries from any of several nodes, in causal order, without a gap or a repeat."""

import math
import os
import sys
import time
from collections.abc import Iterator, Sequence
from datetime import timedelta
from pathlib import Path
from types import CodeType, TracebackType
from typing import Self

import msgspec

from . import _native
from .checkpoint_file import CheckpointFile
from .client import LOGGER, Client, FilePath
from .documents import NO_FILTER, Filter, Record
from .errors import Error

SAVE_INTERVAL_SECONDS = 0.1
WARNING_INTERVAL_SECONDS = 60
RECORD_DECODER: msgspec.json.Decoder[Record] = msgspec.json.Decoder(Record, strict=False)


def _get_caller_code() -> CodeType | None:
    """Return the program's function that has called the calling method, or None for a call by the standard library.

    One function of a thread pool or an event loop runs all tasks, so it does not identify the caller.
    """
    frame = sys._getframe(1).f_back
    if frame is None or frame.f_globals.get("__name__", "").partition(".")[0] in sys.stdlib_module_names:
        return None
    return frame.f_code


class Subscription:
    """An iterator of records that reconnects and fails over. Use it in a `with` statement, on one thread at a time."""

    def __init__(
        self,
        clients: Client | Sequence[Client],
        filter: Filter = NO_FILTER,
        *,
        checkpoint: str | None = None,
        checkpoint_file: FilePath | None = None,
        accept_gap: bool = False,
    ) -> None:
        """Start after `checkpoint_file` if it exists, else after `checkpoint`, else at the oldest retained record.

        `checkpoint_file` is kept up to date. If every node has pruned unseen records, iteration raises NodeError with
        the code "pruned", or with `accept_gap` yields gaps.
        """
        clients = [clients] if isinstance(clients, Client) else clients
        self._file = None if checkpoint_file is None else CheckpointFile(Path(checkpoint_file))
        self._process_id = os.getpid()
        self._returned_number = 0
        # Only these functions can know that a record is finished. Any other may have interrupted its handling.
        self._owner_codes: dict[int, CodeType] = {}
        self._add_owner(_get_caller_code())
        self._save_time = 0.0
        self._warning_times: dict[str, float] = {}
        self._native: _native.Subscription | None = None
        try:
            start = None if self._file is None else self._file.load_checkpoint()
            if start is None and checkpoint is not None:
                start = checkpoint.encode()
            natives = [client._get_native() for client in clients]
            self._native = _native.Subscription(natives, start, msgspec.json.encode(filter), accept_gap)
        except BaseException:
            self._close(is_current_handled=False)
            raise

    @property
    def checkpoint(self) -> str | None:
        """JSON that covers every record returned so far, and is valid at every node. None before the first connection.

        Store it in the transaction that holds the effects of those records, and each takes effect exactly once.
        """
        checkpoint = self._get_native().encode_checkpoint(self._returned_number)
        return None if checkpoint is None else checkpoint.decode()

    def poll_record(self, timeout: float = math.inf) -> Record | None:
        """Return the next record, or None if none has arrived after `timeout` seconds.

        The previous record then counts as handled. After an exception, the next call continues without a loss.
        """
        native, deadline = self._get_native(), time.monotonic() + timeout
        self._add_owner(_get_caller_code())
        while True:
            wait_seconds = min(max(deadline - time.monotonic(), 0), SAVE_INTERVAL_SECONDS)
            event = native.poll_event(timedelta(seconds=wait_seconds), self._returned_number)
            now = time.monotonic()
            if self._file is not None and now >= self._save_time:
                self._file.save_checkpoint(native.encode_checkpoint(None))
                self._save_time = time.monotonic() + SAVE_INTERVAL_SECONDS
            # A signal handler may have closed the subscription.
            self._get_native()
            if event is None and now >= deadline:
                return None
            numbered_record, warning = event or (None, None)
            if numbered_record is not None:
                number, content = numbered_record
                try:
                    record = RECORD_DECODER.decode(content)
                except msgspec.ValidationError as error:
                    warning = native.reject_record(str(error))
                else:
                    # Python runs signal handlers at calls and loops, so none may follow this assignment.
                    self._returned_number = number
                    return record
            if warning is not None:
                self._log_warning(warning, now)

    def close(self) -> None:
        """Save `checkpoint_file`, and disconnect.

        The file covers the last returned record only if no exception is in flight, and the caller is a function that
        has created or polled this subscription. A signal handler, `atexit` or a callback therefore repeats it.
        """
        self._close(is_current_handled=sys.exception() is None and id(_get_caller_code()) in self._owner_codes)

    def __iter__(self) -> Iterator[Record]:
        self._add_owner(_get_caller_code())
        while (record := self.poll_record()) is not None:
            yield record

    def __enter__(self) -> Self:
        self._add_owner(_get_caller_code())
        return self

    def __exit__(
        self, exception_type: type[BaseException] | None, exception: BaseException | None, trace: TracebackType | None
    ) -> None:
        """`checkpoint_file` covers the last returned record only at the normal end of a `with` statement."""
        self._close(is_current_handled=exception_type is None and id(_get_caller_code()) in self._owner_codes)

    def _add_owner(self, code: CodeType | None) -> None:
        if code is not None:
            self._owner_codes[id(code)] = code

    def _close(self, is_current_handled: bool) -> None:
        native, file, self._native, self._file = self._native, self._file, None, None
        if file is not None:
            try:
                if native is not None and self._process_id == os.getpid():
                    file.save_checkpoint(
                        native.encode_checkpoint(self._returned_number if is_current_handled else None)
                    )
            finally:
                file.close()

    def _get_native(self) -> _native.Subscription:
        if self._native is None:
            raise ValueError("the subscription is closed")
        if self._process_id != os.getpid():
            raise Error(f"the subscription belongs to process {self._process_id}; create another one after a fork")
        return self._native

    def _log_warning(self, warning: str, now: float) -> None:
        min_time = now - WARNING_INTERVAL_SECONDS
        self._warning_times = {text: log_time for text, log_time in self._warning_times.items() if log_time > min_time}
        if warning not in self._warning_times:
            self._warning_times[warning] = now
            LOGGER.warning("%s", warning)
