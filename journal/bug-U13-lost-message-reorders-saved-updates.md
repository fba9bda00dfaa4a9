# U13: a lost message with a higher incarnation reordered later updates

**Found by** a tester of the core (model-labelled), on real processes.

**Symptom.** A sender lost its disk, opened an incarnation below that of its lost message, and saved "closed". The lost message was delivered, and the sender saved "open again". A node that caught up read "open again" before "closed".

**Cause.** A new incarnation took the delivered message with the highest `seq` as its `prev`, so nothing ordered it after "closed".

**Fix.** If the last update that this log has saved is a tip below another chain, the next incarnation continues from it. Release 0.3.0 did that only within one process,
because after a restart the log looks like a restored backup, where the higher chain is the right one. The log now [records](outdated-updates.md) which incarnations preceded the process that
found the other chain, so it can tell the two apart.

**Open.** The order is still lost if the lost message first reaches the node after a restart, or if the node loses its disk again before its next update.
Only a message with two predecessors would be right in every case. A link would change the client's update, and copies of the lower chain would repeat updates at nodes that have pruned them.
Continuing from a saved tip after every restart was built. It passes the open test, and fails `restored_backup_does_not_fork_below_the_successors_of_a_lost_message`: a backup whose member has since
continued from the higher chain then forks below those saved updates. Choosing by timestamps was only reasoned.
A lost message with the higher incarnation gets echoes until the new incarnation has a delivery. This entry first called that a short race, but it lasts as long as the first new update is pending, and needs no clock step.
"Closed" is then marked `late` at a node that delivers the lost message first, and the lost message has no mark at the others: [U60](bug-U60-late-mark-is-inverted.md).

**Why one `prev` cannot fix it.** Let the network have delivered two tips of a sender, a lower L and a higher H, of which neither descends from the other. After a second disk loss, the sender knows only these messages.

| History | The next update must follow |
|---|---|
| H was lost with the first disk, and L was saved afterwards | L |
| L was lost with the first disk, and H was saved afterwards | H |

A clock step allows the same `seq` values and timestamps in both. The members' delivery orders can be equal too, since the sender alone may have delivered the saved one before the lost one spread.
Any rule therefore fails in one of them, and the second is the ordinary one. After a mere restart the log shows that it saved L, but it equals a restored backup, and another data directory can have saved H since.
That happens if it has continued from a lost message, as in the test above, or did not get L, as in [U5](bug-U5-recovering-node-guesses.md). A fix needs a second predecessor in the signed header, which every node and every verifying client would have to learn.

**Tests.** `lost_message_with_a_higher_incarnation_does_not_separate_saved_updates`, `lost_message_does_not_separate_saved_updates_across_a_restart`, and
`known_issue_u13_lost_message_that_reaches_its_sender_after_a_restart_separates_saved_updates` and
`known_issue_u13_lost_message_separates_saved_updates_after_a_second_disk_loss` for the open part.

**Cost.** The lost message stays a tip of its sender's history.
