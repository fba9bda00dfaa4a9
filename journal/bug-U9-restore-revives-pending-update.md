# U9: a restored backup sent its pending update after newer ones

**Found by** a tester of the operator's tools (model-labelled), on real processes.

**Symptom.** "Route 9 is closed" was pending in a backup. The member later saved "Route 9 is open". After the restore, clients read "closed" last, without `late`, or twice.

**Cause.** Every superseded message of a client was signed again, whatever had been delivered since.

**Fix.** An update from an earlier process fails as overtaken if an incarnation that this log never opened is delivered and has no copy of it. If part of a later incarnation is pruned,
it fails with an unknown outcome. Marking a copy `late` instead would need a new header field, and would still revive it.

The first fix looked only for a higher incarnation. It passed once by chance: the later incarnation has the lower number half of the time. The recovery now checks for any chain that the log did not name.

**Test.** `pending_update_of_a_backup_is_not_sent_after_newer_ones` and `update_of_a_backup_is_not_sent_after_a_newer_one_with_a_lower_incarnation`.

**Cost.** A thief's incarnation looks the same, so updates that were pending at a stopped node while a thief published must be published again. Their keys still work for that.

**A bug in that fix.** If the restored node stopped after it had delivered a later incarnation with a lower number, and before its failures were durable, the next start sent the remaining updates,
because its log then named that chain. The log now [records the conclusion](outdated-updates.md) before that chain's first message. The tests are
`restore_that_is_interrupted_at_any_log_operation_sends_no_overtaken_update` and, for a log without that record, `interrupted_restore_sends_no_overtaken_update`.
With a SIGKILL at the end of the recovery, release 0.3.0 sent 1,000 old updates in 6 of 8 runs, and the fix in 0 of 8.

**A recovery of over 30 s.** A tester of the history (model-labelled) restored a backup while one member was offline, so the search for pruned history took 60 s. Peers then delivered "open" before "closed", without `late`.
After 30 s the broadcast discards a superseded message, and the outbox keeps its content as displaced. A displaced message never counted as outdated, and its new batch number made it look like one of this process.

A displaced message now keeps its batch number and gets the same check as every other. One that a thief displaced within the node's own incarnation is still signed again, because that marks no incarnation as outdated.
If the thief has also opened another incarnation, it now fails together with its successors. The failure of a displaced message also released its only copy, which now stays readable.
The test is `pending_update_of_a_backup_fails_after_a_recovery_that_outlasts_the_discard_timeout`, with and without a restart after the discard.
