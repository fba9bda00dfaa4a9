# E1: A Python subscription skipped the record of an interrupted poll

**Found by** a tester of release 0.9.0 (model-labelled). A subscriber whose SIGTERM handler raises lost one update at nearly every stop. A failed write of the checkpoint and a record that does not decode did the same.

**Cause.** The native call marked a record as current when it returned it to `poll_record`. Python runs signal handlers right after such a call, and the file was written and the record decoded later still.
The next poll or `close()` then counted a record that the program never had.

**Fix.** The native module numbers its records and keeps the current one. Each call passes the number of the last record that `poll_record` has returned, and gets the same record again until that number covers it.
`poll_record` assigns the number as its last statement, with no call or loop after it, so no signal handler runs in between. `close()` omits the current record while an exception is in flight.
A record that does not decode now counts against its node, like one that fails verification. Keeping it would block the subscription although another node is listed.

An acknowledging native call was the first idea. It has the same fault, because a handler can raise right after that call.

**The same mistake elsewhere.** A signal handler that called `close()` or read `checkpoint` during a poll waited for the lock that the poll held. The position now has its own lock.
With `roster_file`, `get_message`, `get_state` and `list_history` accepted a record without its payload as verified, and then raised an error of the JSON library.

**`close()` in a signal handler or `atexit`** still counted the record in progress, because no exception is in flight there. The first fix recognized those callers by their frames. A tester then skipped a record through `ExitStack`, an asyncio callback and a handler that deletes its arguments.
The rule is now the reverse: only a function that has created, entered or polled the subscription can confirm its last record. Any other caller repeats it, which is safe. Each fix has two tests that fail without it.
A function of the standard library never counts, because one worker function runs every task of a thread pool. Comparing threads instead failed when the constructor ran in the pool too.
Never counting the record would stop a program that reads one record per run. Holding the polling frame instead of its code would keep an unclosed subscription, and its lock, alive in a cycle.

**Tests.** `python/tests/test_interruptions.py` raises at every start and end of a call within a poll that writes the file, and continues in three ways. It also reads 2,000 records under a timer signal.
`test_node_that_sends_a_malformed_record_is_left` covers decoding.

**Cost.** One copy of each record's JSON, and a `getpid` per poll.
