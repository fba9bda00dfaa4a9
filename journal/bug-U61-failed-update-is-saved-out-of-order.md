# U61 (open): a failed update is saved after a later one

**Found by** a tester of the order after a disk loss (model-labelled), on real processes: in 8 of 8 runs with the trigger. Releases 0.4.0 and 0.5.0 have it too.

**Symptom.** After a disk loss, a sender has the lower incarnation, as in [U60](bug-U60-late-mark-is-inverted.md), and restarts while "closed" is pending. A peer shows it the lost message, which is never delivered.
"Closed" reads `pending`, `failed` and then `saved`. Nodes deliver it after the next update, marked `late`. No later update descends from it, so any catch-up can reorder it again.

**Cause.** The lost message makes "closed" outdated ([U26](bug-U26-lost-message-fails-newer-update.md)), and the next chain bypasses it. But peers already hold it, and a failure at the sender does not stop their votes.

**Not fixed.** The sender's log and peers look as after the restore of a backup whose member has since published from an empty disk. There "closed" is the older update, and continuing from it would deliver it after newer ones
([U9](bug-U9-restore-revives-pending-update.md)). A lost message with the lower `seq` did not cause it in these runs, so the cause to remove is that of U60.

**Test.** `known_issue_u61_update_that_a_lost_message_fails_is_delivered_after_a_later_one` shows it for 14 of 32 seeds.
