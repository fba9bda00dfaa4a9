# Q46: `subscribe --no-follow` waits while all of its nodes are cut off

**Found by** a tester of the clients (model-labelled), on real processes. Release 0.5.0 has it too.

**Symptom.** If the first node lacked the second one's newest updates, 9 of 9 commands waited.

**Cause.** The end came from the node with the lowest lag, and the stream from the first one. A subscription fails over only to a healthy node.

**Tried.** In 41d0a99 the command moved to the node of the end after its first connection, and all 9 commands exited. Another tester (model-labelled) showed that it then took that node's recorded gap
although the first node retained the messages: 0 of 20 records, and a checkpoint beyond them. Waiting is better than that loss, so the change was undone.

**Rejected, by reading.** Connecting to the node of the end first would start at its oldest message, and silently omit older ones that the first node retains.

**Test.** `known_issue_q46_no_follow_waits_if_all_nodes_are_cut_off`.

**Closed** by [a subscriber reports a recorded gap](subscriber-reports-gaps.md), which deleted the search and the tests named here.
