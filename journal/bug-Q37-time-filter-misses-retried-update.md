# Q37 (partly open): a time filter omitted an update that was retried after its sender's disk loss

**Found by** a tester of the clients (model-labelled), on real processes.

**Symptom.** An update had two copies, with timestamps on either side of T. `since=T` returned it at some nodes and nothing at others. `subscribe --since T --last 5` printed nothing at any node.

**Cause.** Streams chose the record among the copies before they applied the filter, so the only matching copy could be the omitted alias. Also, a checkpoint covers the copies
that its filter has skipped, and the node took those as seen.

**Fix.** Only the copies in the time range count, both in the log and in the checkpoint. The first of them is the record.

**Rejected.** Dropping the time range from the second read of `--last` would leave the same loss in a failover. One timestamp per update, such as the lowest, cannot work: a node must
answer before it knows of the other copy.

**Test.** `time_filter_selects_the_same_copy_in_either_order`. The finder's script passes.

**Cost.** A client that reads `until=T` and then `since=T` gets both copies, even at one node, where the later one in the log has `duplicate_of` ([Q42](bug-Q42-adjacent-time-ranges-repeat-update.md)). Streams with a time range no longer share their reads at the end of the log (not measured).

## After pruning

**Found by** a later tester of the clients (model-labelled), on real processes. Release 0.5.0 has both cases too.

**Both copies pruned (fixed).** A resume skipped a pruned alias without 410, although in a time range it may be the only record. With a time range, it now counts like any other pruned message,
so the client fails over. Test: `pruned_alias_that_a_time_range_may_select_is_not_skipped`. Cost: a client that has the first copy also gets that 410, or a gap.

**Only the first copy pruned (open).** The node no longer has that copy's timestamp, takes it as matching, and omits the second copy as an alias. The opposite assumption would repeat the update
for every client whose range holds both, so it was not built. A fix must store the timestamp of each pruned copy, which changes the log format: `known_issue_q37`.

**Closed** by [checkpoints that compare `origin_seq`](checkpoint-marks.md), which replaced the expected-failure test.
