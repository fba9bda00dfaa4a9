# U5: a recovering node answered as if it knew its history

**Found by** the testers of the clients, of the operator's tools and of the recorded history (model-labelled).

**Symptom.** After a disk loss or a restore, DELETE gave 204 for a delivered update, and a saved one read `pending`. A ready node answered 404 for a
message that it had delivered.

**Cause.** The handlers took the local disk for the whole history. Only a delivery report prevented a 404.

**Fix.** A recovering node marks every unsaved state as `provisional`, and `/v1/messages/{id}` gives 503 for an update of an earlier process. DELETE
gives 204 only if the node knows that the update was never signed. Otherwise it removes the update and gives 202. A commit vote of any sample member
now prevents a 404.

**Rejected.** 503 for DELETE: updates are queued only during a recovery and are signed at its end, so none could be withdrawn. A new state `unknown`:
clients with a closed enumeration would fail to parse the outbox.

**Tests.** `recovering_node_does_not_claim_that_a_retried_update_is_unsent`, `pending_message_survives_a_restart_and_is_delivered_once`,
`ready_node_does_not_deny_a_message_that_a_member_has_committed`.

**Open.** With an empty disk, a clock that went back and no reachable witness, only the random step of up to 16,384 separates two incarnations:
`known_issue_u5_seq_can_repeat_after_a_disk_loss_and_a_clock_step_back`. A fix needs a quorum to store each incarnation before its first message, so a
node that is cut off could not sign. It was not attempted. A saved message that is marked `late` was neither reproduced nor fixed.

**Cost.** After every restart, `/v1/messages/{id}` gives 503 instead of 202 until the recovery ends.
