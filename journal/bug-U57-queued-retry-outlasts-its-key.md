# U57: a queued retry was a second update if the recovery outlasted its key

**Found by** a tester of the client API (model-labelled), on real processes. Release 0.5.0 has it, and 0.4.0 does not.

**Symptom.** A sender with an age limit of 30 s lost its disk, queued a retry, fetched the original, and then waited 60 s for an offline member. The retry became a second record, or failed with `key_reused`.

**Cause.** The signer compared the queue with the log once at the start, and then only when it could sign. The fetched key had expired on the log's clock by then.

**Fix.** Each poll of the signer compares up to 64 waiting updates with the saved ones, whatever they wait for, and removes those that repeat one. A conflict fails nothing at that point, because the recovery may still fetch a later use of the key.

The fix of [U47](bug-U47-restarts-expire-keys-early.md), which was built at the same time, keeps the key in memory. This one also holds if the node restarts after the key has expired.
Another tester found that the queued retry of a reply which cites an `outbox_id` still failed after that fix alone. It does not with both, in two runs on real processes.

**Rejected, on paper.** Keeping the key on disk while a queued update has it: the store expires whole key files, and starts before the queue is read.

**Test.** `queued_retry_is_not_sent_after_a_recovery_that_outlasts_its_fetched_key` read `key_reused` before both fixes. `queued_retry_does_not_fail_after_a_restart_in_a_recovery_that_exceeds_the_age_limit` was the expected failure of U47.

**A regression.** A tester of this fix (model-labelled) saw an idle log grow by 30 KiB/s: each comparison with a restored, undelivered message recorded the request again.
That now happens once (`queued_retry_of_a_restored_reply_is_recorded_once`).

**Cost.** Up to 640 key lookups per second while updates wait. A full queue of 4,096 takes at least 6.4 s per round, and the key in memory covers an age limit that passes first.
The `outbox_id` of a removed retry gets 404 once the original is pruned, like that of any saved update.
