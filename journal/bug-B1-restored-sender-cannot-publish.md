# B1: After a restore of all nodes, the sender with the newest backup cannot publish

**Status: the next update is saved and the other nodes name the sender, but their logs have no gap.** A tester of release 0.9.0 found it (model-labelled).

## How it showed

Six of seven nodes were backed up. The seventh then published more than its retention holds, and was backed up. After a restore of all, its new update stayed queued for 10 minutes. It then gave up its saved updates: it served the new entries and the six others the old ones, all as complete and without a problem. With backups of one age, the case passes.

After the fix of [O2](bug-O2-sender-is-blocked.md), the new update failed within 150 s in the same case.

## Cause

By reading: only the sender reports the pruned range. That is below `feedback_threshold`, so no voter records a gap, and nobody can serve the updates that the sender's `Accept` names. `abandon_unstable` ends the wait. [B2](bug-B2-restored-range-stays-undecided.md) and [B4](bug-B4-restored-sender-trusts-its-base.md) follow from the same restore.

## The next update

It failed because it was signed at once, with the lost update as its `prev`. The first original of a term now waits while a quorum reports that it lacks that slot. It is signed when the sender gives up the lost updates, after 80 s. An update that was signed before those reports still fails.

The first version also waited while a quorum had merely not confirmed the slot. `searching_node_votes_for_restarted_senders_and_for_replies_that_it_cannot_deliver` failed, because such a node echoes a successor of what it has not delivered.

## The states

The six others name the sender in `Nuhaven-Incomplete` from their first answer on, because it reports own deliveries that nobody confirms. That lasts across restarts of one and of all nodes. The claim that they serve their states as complete was from release 0.9.0.

## Why there is no gap

The only evidence is the sender's word. A hostile sender could give that word to one node while the others deliver the range, and that node would skip updates that reachable members serve, against the promise of history.
The same holds for the sender's entries: one listing proves no delivery.

Two designs would make the gap safe. Neither was built:

| Design | Why not |
|---|---|
| The sender's next message names the lost update as its `prior`, and a voter that knows no vote in that range echoes it. Every node then skips the range at its delivery | Release 0.9.0 would wait for that `prior` for good, so a hostile sender could stall every such node. It needs a new wire version |
| A node searches all members for a range that only its sender reports, once a later term of that sender is delivered | Each restart of a hostile sender would make every node ask every member, 9 million packets at full size, and fetch its state again |

## Tests

`next_update_is_delivered_although_only_the_newest_backup_has_pruned_its_predecessors` and `state_names_the_sender_whose_updates_only_the_newest_backup_has_pruned`. `known_issue_b1_*` expects the gap. `sender_publishes_after_all_nodes_are_restored_from_backups_of_one_age` is the control.
