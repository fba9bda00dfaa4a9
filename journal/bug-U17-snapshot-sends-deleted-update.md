# U17: a restored snapshot sent a deleted update after a newer one

**Found by** a tester of recorded histories (model-labelled).

**Symptom.** A cut-off node has a pending update, restarts, and queues "closed". After a volume snapshot, "closed" is deleted, the data directory is emptied, and "open" is saved. With the
snapshot restored, peers delivered "closed" after "open" if that had the lower incarnation.

**Cause.** The outbox compared only the highest `seq`, which was the pending update's before and after the recovery.

**Fix.** Any own message that the log has not signed makes the queue [outdated](outdated-updates.md), whatever its number.

**Tests.** `queued_update_of_a_snapshot_is_not_sent_after_a_newer_one_with_a_lower_incarnation`. On four processes, release 0.3.0 sent "closed" in 4 of 8 runs, and the fix in 0 of 8.

**Cost.** Log format 4.
