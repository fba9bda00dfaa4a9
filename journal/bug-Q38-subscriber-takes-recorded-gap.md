# Q38 (partly open): a subscriber took a recorded gap although another listed node served the messages

**Found by** a tester of the clients (model-labelled), on real processes.

**Symptom.** A node had recorded a gap while the only holder was offline. With both listed and `ready`, `subscribe` printed the gap instead of 20 closures, and its checkpoint passed them.

**Cause.** The failover reacted only to 410. A gap that is an entry of the log advanced the checkpoint at once, in the Python example too.

**Fix.** At such a gap, the subscriber requests that sender's records from every other healthy node. It accepts only the part before the first message that one of them serves, and continues there.
A transient error of a healthy node counts as serving. A node that refuses the checkpoint, or was left at a gap, is not asked again until the checkpoint advances, so the failover ends.

**Rejected.** Treating a gap like a 410 costs a round of reconnections per gap when all nodes have it, and cannot compare the sizes of gaps.

**Tests.** `subscribers_skip_only_the_messages_that_no_listed_node_serves` (CLI and Python example), `recorded_gap_is_not_accepted_after_one_failure_of_a_healthy_node`,
`recorded_gap_is_accepted_if_the_node_that_serves_it_refuses_the_checkpoint`, `silent_node_does_not_delay_each_recorded_gap`. The finder's script gets all 20.

**Cost.** Two requests per gap and other node, one with the checkpoint. A node that hangs delays a gap by 6 s, and is then skipped for as long. No gap is accepted while a healthy node keeps answering 429.

**Open.** The other node may itself lack, in a gap or by pruning, an unseen message that the first node has after its gap. Neither log then continues the checkpoint whole, and the subscriber takes
one of the gaps. Merging two logs could break causal order, because a record does not name every message that precedes it in its log: `known_issue_q38`.
