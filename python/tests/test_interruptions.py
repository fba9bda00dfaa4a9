"""A checkpoint never passes a record that the program has not handled, whatever interrupts a poll."""

import asyncio
import contextlib
import itertools
import os
import signal
import subprocess
import sys
import tempfile
import unittest
import warnings
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import FrameType
from unittest import mock

from local_federation import Node, start_federation
from nuhaven import Delivery, Error, Filter, Record, Subscription, Update

TEXTS = ["a", "b", "c"]
BULK_TEXTS = [str(index) for index in range(2000)]


class InjectedError(OSError):
    """Stands for the exception of a signal handler, and for an I/O error."""


def get_text(record: Record | None) -> str | None:
    assert isinstance(record, Delivery), record
    return record.text


@contextlib.contextmanager
def inject_error(step_index: int) -> Iterator[None]:
    """Raise InjectedError at one start or end of a call within `poll_record`, which is where signal handlers run."""
    steps, poll_code = itertools.count(), Subscription.poll_record.__code__

    def count_step(frame: FrameType, event: str, _: object) -> None:
        ancestor: FrameType | None = frame.f_back if event == "return" else frame
        while ancestor is not None and ancestor.f_code is not poll_code:
            ancestor = ancestor.f_back
        if ancestor is not None and next(steps) == step_index:
            raise InjectedError

    # Python would discard an exception within a finalizer.
    with mock.patch("sys.unraisablehook"):
        sys.setprofile(count_step)
        try:
            yield
        finally:
            sys.setprofile(None)


class InterruptionTest(unittest.TestCase):
    node: Node
    empty_checkpoint: str

    @classmethod
    def setUpClass(cls) -> None:
        stack = contextlib.ExitStack()
        cls.addClassCleanup(stack.close)
        (cls.node,) = stack.enter_context(start_federation(1))
        cls.empty_checkpoint = cls.node.client.get_checkpoint()
        cls.node.client.publish_batch([Update(text, subject="short") for text in TEXTS], timeout=60)
        cls.node.client.publish_batch([Update(text, subject="bulk") for text in BULK_TEXTS], timeout=60)

    def setUp(self) -> None:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.checkpoint_file = Path(directory.name) / "subscribe.checkpoint"
        self.checkpoint_file.write_text(self.empty_checkpoint)

    def open_subscription(self, subject: str = "short") -> Subscription:
        return Subscription(self.node.client, Filter(subjects=[subject]), checkpoint_file=self.checkpoint_file)

    def read_next_text(self) -> str | None:
        with self.open_subscription() as subscription:
            return get_text(subscription.poll_record(60))

    def test_error_at_every_step_of_a_poll_keeps_its_record(self) -> None:
        # An exception between `open` and `with` leaves the file to its finalizer.
        self.enterContext(warnings.catch_warnings(action="ignore", category=ResourceWarning))
        for continuation in ["poll", "close", "checkpoint"]:
            for step_index in itertools.count():
                self.checkpoint_file.write_text(self.empty_checkpoint)
                if not self.check_interrupted_poll(continuation, step_index):
                    break
            self.assertGreater(step_index, 50)

    def check_interrupted_poll(self, continuation: str, step_index: int) -> bool:
        """Return false if the poll has fewer steps than `step_index`."""
        case = f"continuation {continuation!r}, step_index {step_index}"
        with self.open_subscription() as subscription:
            self.assertEqual(get_text(subscription.poll_record(60)), "a")
            # The next poll writes the file.
            subscription._save_time = 0
            with contextlib.suppress(InjectedError), inject_error(step_index):
                subscription.poll_record(60)
                return False
            if continuation == "poll":
                self.assertEqual(get_text(subscription.poll_record(60)), "b", case)
            checkpoint = subscription.checkpoint
        if continuation == "checkpoint":
            self.checkpoint_file.write_text(checkpoint or "")
        self.assertEqual(self.read_next_text(), "c" if continuation == "poll" else "b", case)
        return True

    def test_signals_during_iteration_neither_skip_nor_repeat_a_record(self) -> None:
        records: list[Record] = []

        def raise_during_poll(_: int, frame: FrameType | None) -> None:
            if frame is not None and frame.f_globals is Subscription.poll_record.__globals__:
                raise InjectedError

        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, raise_during_poll))
        self.addCleanup(signal.setitimer, signal.ITIMER_REAL, 0)
        error_count = 0
        with self.open_subscription("bulk") as subscription:
            while not records or get_text(records[-1]) != BULK_TEXTS[-1]:
                try:
                    signal.setitimer(signal.ITIMER_REAL, 0.0005)
                    records.append(next(iter(subscription)))
                except InjectedError:
                    error_count += 1
            signal.setitimer(signal.ITIMER_REAL, 0)
        self.assertEqual([get_text(record) for record in records], BULK_TEXTS)
        self.assertGreater(error_count, 0)

    def test_close_with_an_exception_in_flight_omits_the_current_record(self) -> None:
        with self.assertRaises(InjectedError), contextlib.closing(self.open_subscription()) as subscription:
            self.assertEqual([get_text(subscription.poll_record(60)) for _ in range(2)], ["a", "b"])
            raise InjectedError
        self.assertEqual(self.read_next_text(), "b")

    def test_close_in_a_signal_handler_omits_the_current_record(self) -> None:
        subscription: Subscription

        def close_with_named_arguments(signal_number: int, frame: FrameType | None) -> None:
            subscription.close()

        def close_with_varargs(*arguments: object) -> None:
            subscription.close()

        self.addCleanup(signal.signal, signal.SIGALRM, signal.getsignal(signal.SIGALRM))
        handlers: list[Callable[..., None]] = [close_with_named_arguments, close_with_varargs]
        for handler in handlers:
            self.checkpoint_file.write_text(self.empty_checkpoint)
            subscription = self.open_subscription()
            self.assertEqual([get_text(subscription.poll_record(60)) for _ in range(2)], ["a", "b"])
            signal.signal(signal.SIGALRM, handler)
            signal.raise_signal(signal.SIGALRM)
            self.assertEqual(self.read_next_text(), "b")

    def test_only_the_function_that_polls_confirms_the_current_record(self) -> None:
        async def close_in_callback(subscription: Subscription) -> None:
            asyncio.get_running_loop().call_soon(subscription.close)
            await asyncio.sleep(0)

        def close_exit_stack(subscription: Subscription) -> None:
            stack = contextlib.ExitStack()
            stack.enter_context(subscription)
            stack.close()

        for close_subscription in [None, close_exit_stack, lambda opened: asyncio.run(close_in_callback(opened))]:
            self.checkpoint_file.write_text(self.empty_checkpoint)
            subscription = self.open_subscription()
            self.assertEqual(get_text(subscription.poll_record(60)), "a")
            if close_subscription is None:
                subscription.close()
            else:
                close_subscription(subscription)
            self.assertEqual(self.read_next_text(), "a" if close_subscription else "b")

    def test_close_in_a_thread_pool_omits_the_current_record(self) -> None:
        with ThreadPoolExecutor(1) as pool:
            subscription = pool.submit(self.open_subscription).result()
            self.assertEqual(get_text(pool.submit(subscription.poll_record, 60).result()), "a")
            pool.submit(subscription.close).result()
        self.assertEqual(self.read_next_text(), "a")

    def test_close_at_the_exit_of_the_interpreter_omits_the_current_record(self) -> None:
        program = """
import atexit, sys, nuhaven
client = nuhaven.Client(sys.argv[1], token_file=sys.argv[2])
subscription = nuhaven.Subscription(client, nuhaven.Filter(subjects=["short"]), checkpoint_file=sys.argv[3])
atexit.register(subscription.close)
for record in subscription:
    if record.text == "b":
        sys.exit()
"""
        arguments = [self.node.url, self.node.token_file, self.checkpoint_file]
        subprocess.run([sys.executable, "-c", program, *map(str, arguments)], check=True, timeout=60)
        self.assertEqual(self.read_next_text(), "b")

    def test_signal_handler_can_close_a_subscription_that_waits(self) -> None:
        subscription = self.open_subscription()
        self.assertEqual([get_text(subscription.poll_record(60)) for _ in TEXTS], TEXTS)
        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, lambda *_: subscription.close()))
        signal.setitimer(signal.ITIMER_REAL, 0.3)
        self.assertRaisesRegex(ValueError, "is closed", subscription.poll_record, 60)

    def test_forked_process_neither_holds_nor_writes_the_file(self) -> None:
        subscription = self.open_subscription()
        self.assertEqual(get_text(subscription.poll_record(60)), "a")
        read_descriptor, write_descriptor = os.pipe()
        if (child_id := os.fork()) == 0:
            try:
                os.close(write_descriptor)
                os.read(read_descriptor, 1)
                self.assertRaisesRegex(Error, "after a fork", subscription.poll_record, 1)
                subscription.close()
                os._exit(0)
            finally:
                os._exit(1)
        os.close(read_descriptor)
        with open(write_descriptor, "wb"):
            subscription.close()
            self.assertEqual(self.read_next_text(), "b")
        self.assertEqual(os.waitpid(child_id, 0)[1], 0)
        self.assertEqual(self.read_next_text(), "c")
