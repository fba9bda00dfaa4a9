# B1: After a restore of all nodes, the sender with the newest backup cannot publish

**Status: the other nodes name the sender, and the log has no gap.** A tester of release 0.9.0 found it (model-labelled).

## How it showed

Six of seven nodes were backed up. The seventh then published more than its retention holds, and was backed up. After a restore of all, its new update stayed queued for 10 minutes. It then gave up its saved updates: it served the new entries and the six others the old ones, all as complete and without a problem. With backups of one age, the case passes.

Since the fix of [O2](bug-O2-sender-is-blocked.md), the new update fails within 150 s in the same case. The one after it is delivered.

## Cause

By reading: only the sender reports the pruned range. That is below `feedback_threshold`, so no voter records a gap, and nobody can serve the updates that the sender's `Accept` names. `abandon_unstable` ends the wait. [B2](bug-B2-restored-range-stays-undecided.md) and [B4](bug-B4-restored-sender-trusts-its-base.md) follow from the same restore.

## The states

The six others name the sender in `Nuhaven-Incomplete` from their first answer on, because it reports own deliveries that nobody confirms. That lasts across restarts of one and of all nodes. The claim that they serve their states as complete was from release 0.9.0.

## Why there is no gap

The only evidence is the sender's word. A hostile sender could give that word to one node while the others deliver the range, and that node would skip updates that reachable members serve, against the promise of history.
The same holds for the sender's entries: one listing proves no delivery.

## Test

`known_issue_b1_*` expects, within 140 s, the new update at all nodes and a gap at the six others. `state_names_the_sender_whose_updates_only_the_newest_backup_has_pruned` checks the states. `sender_publishes_after_all_nodes_are_restored_from_backups_of_one_age` is its control.
