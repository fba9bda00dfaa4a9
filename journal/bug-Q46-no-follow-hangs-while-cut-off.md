# Q46: `subscribe --no-follow` hung while all of its nodes were cut off

**Found by** a tester of the clients (model-labelled), on real processes. Release 0.5.0 has it too.

**Symptom.** If the first node lacked the second one's newest updates, 9 of 9 commands waited.

**Cause.** The end came from the node with the lowest lag, and the stream from the first one. A subscription fails over only to a healthy node.

**Fix.** If the node of the end is not `ready`, the command continues there after its first connection. All 9 commands of the tester's script exit.

**Rejected, by reading.** Connecting to that node first would start at its oldest message, and silently omit older ones that the first node retains.

**Test.** `no_follow_continues_at_the_node_of_its_end_if_all_are_cut_off`.

**Cost.** One more connection. If the node of the end has recorded a gap, the command prints it even if the first node, which is not healthy, serves those messages.

**Open.** If the node of the end refuses the checkpoint, for example because it has pruned more, the command returns to the first node and waits there until one is healthy: `known_issue_q46`.
A later switch would need a new subscription, which loses the remembered aliases.
