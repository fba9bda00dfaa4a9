# U35: a restart during a recovery failed the updates that were queued in it

**Found by** the promise check, and traced by a developer (model-labelled). The tests show it with nodes in one process.

**Symptom.** A restored node queued an update, and was killed before it had fetched all its earlier messages. The next process failed the update with `outcome_unknown`.

**Cause.** Any own message that the log has not signed marks the queued updates of all earlier processes as [outdated](outdated-updates.md), also if it is older than they are.

**Fix.** A recovering process has signed nothing, so every own incarnation that an honest member reports as delivered belongs to a process that has ended. If it has queued updates, it writes the highest such
incarnation and its first queue number to `outbox/horizon`. Messages up to that incarnation do not outdate the updates from that number. A directory that continues from a snapshot
opens a higher incarnation, which outdates them as before. The statement stays true, so the file is never removed.

**Test.** `update_that_is_queued_after_a_disk_loss_survives_a_restart_during_the_recovery`.

**Open.** If the node restarts before it has those reports, its disk and its peers are the same as after the restore of a backup whose member has since published from another directory.
There the update must fail (`queued_update_of_a_snapshot_is_not_sent_after_a_newer_one_with_a_lower_incarnation`). Only timestamps could tell the two apart, and a wrong clock would then reorder updates.
The test is `known_issue_u35_queued_update_fails_if_the_node_restarts_before_it_has_reached_its_peers`.

**Cost.** One more file in `outbox/`, written about once in such a recovery.
