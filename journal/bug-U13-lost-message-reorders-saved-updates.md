# U13: a lost message with a higher incarnation reordered later updates

**Found by** a tester of the core (model-labelled), on real processes.

**Symptom.** A sender lost its disk, opened an incarnation below that of its lost message, and saved "closed". The lost message was delivered, and the sender saved "open again". A node that caught up read "open again" before "closed".

**Cause.** A new incarnation took the delivered message with the highest `seq` as its `prev`, so nothing ordered it after "closed".

**Fix.** If the last update that this process has saved is a tip below another chain, the next incarnation continues from it.

**Open.** If the node restarts between the two updates, the order is still lost. Its log then looks like a restored backup whose member has since used another disk, where the higher chain is the right one.
Only a message with two predecessors would be right in both cases. A link would change the client's update, and copies of the lower chain would repeat updates at nodes that have pruned them.
"Closed" is also marked `late` at a node that delivers the lost message first.

**Tests.** `lost_message_with_a_higher_incarnation_does_not_separate_saved_updates`, and `known_issue_u13_lost_message_separates_saved_updates_across_a_restart` for the open part.

**Cost.** The lost message stays a tip of its sender's history.
