# U28: an earlier id expired while its update was pending

**Found by** a tester of the fixes of release 0.4.0 (model-labelled), on real processes.

**Symptom.** With an age limit of 10 s, an update was signed again at a roster change, and stayed pending for 16 s. The id of its 202 then gave 404, and the retry of a pending reply that cited that id got 422. Its outbox id kept working.

**Cause.** Earlier ids and request digests are saved keys, which expired an age limit after they were written. The update's own key starts its lifetime only at the delivery.

**Fix.** `reference_retention.rs` records when a pending update gets its first such entry, and follows the update across its copies. All such entries from that time on stay until an age limit after its delivery or failure.
Idempotency keys expire as before, although their file may stay. The store derives this from records that it already had.

| Rejected, on paper | Why |
|---|---|
| Write the entries again at the delivery | Nothing leads from an update to its earlier ids. A reverse entry for each would double what fills the share in [N24](bug-N24-earlier-ids-overfill-key-share.md), and would expire too. |
| Keep them in memory while the update is pending | A restart loses them. |
| Expire no key while an update is pending | A busy sender always has one, so its keys would never expire. |
| Stop the keys' clock while the outbox is stalled | Idempotency keys would outlive the age limit, so an equal update would be `saved` and reach nobody. |

**Tests.** `earlier_id_does_not_expire_while_its_update_is_pending` failed before the fix. `earlier_ids_expire_an_age_limit_after_their_update_is_delivered_or_fails` covers restarts and the deletion of the files. The tester's script now gets 200 and no 422, during the outage and after it.

**Cost.** A part of log format 5: about 65 bytes in each checkpoint per pending update with such an entry, by calculation. A key file can count against the share for longer, by the time that an update was pending plus an eighth of the age limit.
An entry that an earlier release wrote before its last checkpoint expires as before, unless it is newer than one that is kept.
