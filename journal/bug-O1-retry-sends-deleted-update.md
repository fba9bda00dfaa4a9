# O1: an automatic retry sent a deleted update

**Found by** a tester of 0.9.0 (model-labelled), on real processes.

**Symptom.** A batch waited at a cut-off node with "closed" and "open" queued. The operator deleted "closed" and got 204. After a crash the command repeated its batch, and every state said "closed".

**Cause.** A deletion removed the only record of the idempotency key, so the retry was a new update behind "open".

**Fix.** A deletion first appends a tombstone to the saved keys, under a hash of the outbox id. A retry with `first_attempt` that matches no other update gets 409 `deleted`, or 500 `outcome_unknown` if the deletion could not rule out a send.
The tombstone is younger than the first attempt, so the key horizon takes over when it expires.

| Other option | Why not |
|---|---|
| Keep the update as a hidden failed entry | Outbox entries never expire, and 0.9.0 would list it or fail to decode it. |
| A tombstone for the key, whatever the content | It would refuse the retry of a corrected update under that key. |
| Compare `first_attempt` with the time of the deletion | A client's clock that is ahead would send the update. |

A deletion whose sync failed answered 503, although the record could be on disk. It now answers 500 `outcome_unknown`.

**Test.** `retry_of_a_deleted_update_is_refused_also_after_a_restart`.

**Cost.** One key of about 260 bytes per deletion, and two filtered lookups for a retry with an unknown key. After a rollback, 0.9.0 ignores the tombstones.
If a deleted update is published again and that request is lost, its automatic retry is refused too.
