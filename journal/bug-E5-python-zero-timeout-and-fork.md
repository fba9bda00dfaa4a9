# E5: `poll_record(0)` fell behind, and a fork kept the checkpoint's lock

**Found by** a tester of release 0.9.0 (model-labelled).

## A timeout of 0

A program that drained its subscription every 6 s got 2 s of updates per round. Any event ended a poll whose deadline had passed, also a heartbeat.

A poll now ends only when no event is available. A timer cannot show that: the worker thread reads each chunk on demand, and a short timeout can expire first. A minimum wait would fail on a busy machine.
`limit_wait` instead lets the worker finish its runnable tasks and poll the sockets, and repeats while that wakes the read. `test_poll_without_a_timeout_returns_every_record_that_has_arrived` shows it.

## A fork

A `flock` belongs to the open file, which a forked process shares, so `close()` did not release it while a worker lived. A child that left the `with` statement also wrote its old checkpoint over the parent's.

`close()` now unlocks explicitly, and a child closes its descriptor at the fork, which covers a parent that is killed. In a child, a subscription writes nothing, and a poll raises.
A subscription that was created before a fork and first polled after it used to work, and no longer does: nothing shows which of the two processes owns the file. `test_forked_process_neither_holds_nor_writes_the_file` shows it.

## The recipe for exactly-once effects

It stored the checkpoint only with a record, so a rare filter got 410 after a restart although it had missed nothing. The manual's loop now also stores it after a timeout.
