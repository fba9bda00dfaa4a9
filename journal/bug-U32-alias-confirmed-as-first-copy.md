# U32: a sender confirms an alias instead of its first copy

**Found by** the simulator, in schedules 1102233 and 1104682 of release 0.4.0.

**Symptom.** A client got `saved` with the id of an alias, which no stream sends as a record.

**Cause.** The original was delivered after it had been signed again, and its copies stayed pending for longer than the age limit of 2 or 9 s. Its key expired, and it was pruned. An intermediate copy was then delivered as an alias.
It counted as a fetched message, whose old key is [not saved](bug-N23-expired-keys-fill-share-after-disk-loss.md), so the next lookup found only the alias.

**Fix.** A delivery also saves its key, with the first copy, if a pending message has that key. The outbox bounds the number of those.

**Test.** `update_with_a_pending_copy_keeps_the_id_of_its_first_copy` failed before the fix. With only this change applied to release 0.4.0, neither schedule confirms an alias.
Schedule 1102233 then shows a second violation that it had before: another node delivers copies as records after it has pruned their originals, as in [U7](bug-U7-update-identity.md).

**The two other schedules of that sweep.** In 1103729 a node had pruned and forgotten the original, which is [U7](bug-U7-update-identity.md). In 1105025 the checker was wrong. A slow disk kept a sender from confirming an update,
and its client retried 12 s later, under an age limit of 3 s. That is a new update by the promise. The checker now accepts one record for it, and still refuses a second one, or one within the age limit.
