# M43: the simulated client ignored the failure of a restored update

**Found by** fault schedules 1103237, 1104193 and 1105485 at a069a57, and traced by a developer (model-labelled). The fault was in the harness.

**Symptom.** A publication was never confirmed, or reached no node.

**Cause.** In each run a rollback restored a pending update of which the node's other data directory had signed a copy. The node [failed it](outdated-updates.md), as the promises allow.
In the first two, a peer showed it a message of that directory that a later roster version had made unusable. In the third, the copy was delivered and pruned, and the node skipped it as a gap.
The client ignored every failure, and kept waiting.

**Fix.** If an update that was unconfirmed at the snapshot fails as overtaken after the rollback, the client publishes it once more with its key. If its outcome is pruned, the client stops waiting,
and the checker still requires that the update reaches every node. Every other failure remains a violation, such as that of [U26](bug-U26-lost-message-fails-newer-update.md).

**Test.** `restored_update_that_fails_is_delivered_once_after_a_retry`, which failed with the earlier client. With this change applied to a069a57, the three seeds and 990657 have no violation.
The three seeds are in `schedules_with_failed_or_expired_requests_keep_every_promise`.
