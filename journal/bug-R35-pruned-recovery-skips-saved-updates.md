# R35: a sender that pruned during its recovery skipped saved updates

**Found by** a tester of the core (model-labelled), on real processes. Release 0.4.0 has it too. **Fixed.**

**Symptom.** The network had delivered six updates, and a copy of only the first. Their sender lost its disk, and pruned both chains while it caught up. Its next update followed the copy,
and a node that caught up marked the other five `late`.

**Cause.** The comparison of [R25](bug-R25-roster-changes-reorder-saved-updates.md) needs retained messages, and ran only after the recovery and with an empty outbox.

**Fix.** Each message descends from copies of all earlier updates, so every log has the first deliveries in the order of the updates, apart from the `late` ones. The sender tracks the last of these, or a later
alias of it, at each own delivery. If pruning prevents the comparison, it follows that message, once per roster version. The `SavedTip` record now stores this value and precedes the delivery, so it survives a crash.

**Rejected.** Comparing during the recovery fails if one chain is pruned before the other arrives. Timestamps do not order a burst, because their last digits select a route.

**Limit.** A sender that has [forgotten](../docs/storage.md#retention) one of the two chains when the other arrives takes the copy for a new update, or the originals for `late`, and follows the copy.

**Test.** `new_update_follows_all_saved_ones_that_are_pruned_during_a_recovery` failed without the fix. It also restarts the sender during the recovery.
The tester's script showed the wrong `prev` in 2 of 2 runs without the fix, and in none with it.

**Cost.** One lookup for each own alias, and one small record for each own delivery while the last update is not the highest delivered message. The record's encoding is unchanged.
