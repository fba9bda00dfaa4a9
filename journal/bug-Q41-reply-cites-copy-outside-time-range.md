# Q41: a reply cites the copy of an update that a time range omits

**Found by** a tester of the clients (model-labelled), on real processes.

**Symptom.** With `since=T`, the retry of an update is the record, but a reply's `links` name the original, which is before T. Only the record's `duplicate_of` relates them. No record is lost.

**Cause.** `AliasResolver::resolve_id` returns the first copy in the log, whatever the time range. Before the fix of [Q37](bug-Q37-time-filter-misses-retried-update.md), the stream omitted the update itself.

**Not tried.** A fix must look up the later copies of every cited id, and cannot cover a reply that precedes the retry in the log.

**Test.** `known_issue_q41_reply_cites_the_copy_outside_the_time_range`.

**Closed** by [checkpoints that compare `origin_seq`](checkpoint-marks.md), which replaced the expected-failure test.
