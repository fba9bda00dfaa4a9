"""The checkpoint file of a subscription, with the format and the lock of `nuhaven subscribe --checkpoint`."""

import fcntl
import os
import tempfile
import weakref
from pathlib import Path
from typing import BinaryIO

from .errors import Error

_LOCK_FILES: weakref.WeakSet[BinaryIO] = weakref.WeakSet()


def _close_inherited_lock_files() -> None:
    """A descriptor in a forked process would hold the lock after the subscriber has exited."""
    for lock_file in _LOCK_FILES:
        lock_file.close()


os.register_at_fork(after_in_child=_close_inherited_lock_files)


class CheckpointFile:
    """A file that one subscriber at a time replaces atomically."""

    def __init__(self, path: Path) -> None:
        self._path = path.resolve()
        self._lock_file = open(f"{self._path}.lock", "ab")  # noqa: SIM115
        _LOCK_FILES.add(self._lock_file)
        self._content: bytes | None = None
        try:
            fcntl.flock(self._lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            self.close()
            raise Error(f"another subscriber uses checkpoint_file {str(path)!r}; give each its own file") from None

    def load_checkpoint(self) -> bytes | None:
        """Return None if the file does not exist."""
        try:
            return self._path.read_text("utf-8-sig").encode()
        except FileNotFoundError:
            return None

    def save_checkpoint(self, content: bytes | None) -> None:
        """Write `content` durably, unless it is None or unchanged."""
        if content is None or content == self._content:
            return
        descriptor, temporary_path = tempfile.mkstemp(dir=self._path.parent, prefix=f".{self._path.name}.")
        try:
            with open(descriptor, "wb") as file:
                file.write(content)
                file.flush()
                os.fsync(file)
            os.replace(temporary_path, self._path)
        finally:
            Path(temporary_path).unlink(missing_ok=True)
        directory = os.open(self._path.parent, os.O_RDONLY)
        try:
            os.fsync(directory)
        finally:
            os.close(directory)
        self._content = content

    def close(self) -> None:
        """Release the lock, also if a process that was just forked still has its descriptor."""
        if not self._lock_file.closed:
            with self._lock_file:
                fcntl.flock(self._lock_file, fcntl.LOCK_UN)
