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
