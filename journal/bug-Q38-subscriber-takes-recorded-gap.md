# Q38: a subscriber took a recorded gap although another listed node served the messages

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

## Omissions of the first fix

**Found by** a later tester of the clients (model-labelled), on real processes. The last row is from reading the code. The Python example had the same mistakes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With the node that had pruned the gap's start listed first, 0 of 20 closures arrived | Its first 410 excluded it from the search | A refusal excludes a node only after another was left at a gap | `node_that_has_pruned_the_start_of_a_recorded_gap_serves_its_remainder` |
| With gaps of two senders, 10 of 20 arrived | The selected node answered 410 for the second sender, whose gap the client had not reached yet | That node is asked with `accept_gap`, and each of its pruned ranges is searched too. One is accepted only if a healthy node has recorded it as a gap; otherwise the 410 stands | `pruned_range_of_a_gap_source_is_accepted_only_if_another_node_has_recorded_it` |
| Two gaps and no record for an update with two copies | An alias did not count as served. Once the checkpoint covered it, the other node omitted the record | It counts | `recorded_gap_is_not_accepted_if_another_node_has_an_alias_in_it` |
| A `pruned` or `recovering` error line counted as "not served" | Every error line was taken as final | `pruned` repeats the request, and `recovering` counts as serving | `only_a_permanent_error_line_ends_the_search_for_a_gap` |

**Cost.** One more search per pruned range of the selected node. A subscriber can now leave a node for a mere alias, and meet the open case above there. Filters still cause false gaps: [Q43](bug-Q43-filtered-subscriber-gets-false-gap.md).

**Closed** by [a subscriber reports a recorded gap](subscriber-reports-gaps.md), which deleted the search and the tests named here.
