# U47: an idempotency key expired before the age limit

**Found by** a tester (model-labelled), as an unexplained 422 under an age limit of 6 s. A developer (model-labelled) reproduced it on real processes of release 0.5.0.

**Symptom.** A node saved an update and restarted three times. In 3 of 5 runs, a retry after 5.8 to 5.9 s got 422 "the idempotency key has expired". Without the remembered update, it would have been published again.

**Cause.** The log's clock could add more to the age of a key than had passed:

- The first maintenance pass of each process added 500 ms, which is longer than a restart takes.
- A key was dated by the last maintenance pass before its flush. That is up to 500 ms earlier, or a minute after a stall. This part was found by reading.

**Fix.** The clock counts only the time between two readings of one process, and the disk thread reads it before each flush.

**Rejected, on paper.** Answering the retry from the remembered update would also confirm the new update of [U39](bug-U39-clock-step-hides-equal-update.md), which no client gets.

**Tests.** `restarts_add_no_age` failed before the fix, and `key_is_dated_by_the_clock_at_its_flush` covers the reading. On real processes, the key then lasted 6.4 to 6.9 s in 5 of 5 runs.
`format_version_5_matches_its_fixture` relied on the 500 ms, and now advances the clock by that time itself. The fixture is unchanged.

**Cost.** Every sync has a clock record of up to 11 bytes, and takes the state lock once more. That was not measured.

## A recovery that exceeds the age limit

**Symptom.** On real processes, a node with an age limit of 6 s lost its disk, queued a retry and fetched its first copy. Its recovery then waited 60 s for an offline member. The retry failed with the same 422.

**Cause.** A queued update is judged by its own timestamp, but is compared only after the recovery. The fetched key had expired on the log's clock by then.

**Fix.** The publisher keeps the saved key of each queued update in memory, and uses it only for that update's timestamp. The retry leaves the outbox, and its id then reads 404 like that of any pruned update.
`queued_retry_finds_its_key_after_a_recovery_that_exceeds_the_age_limit` fails without it. It costs one key lookup for each queued update, and an entry until the process ends.

That fix fails if the node also restarts after the key has expired. The fix of [U57](bug-U57-queued-retry-outlasts-its-key.md) covers that case.
