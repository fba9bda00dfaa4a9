# Q45: `subscribe --last N --no-follow` with two nodes never exited

**Found by** a tester of the clients (model-labelled), on real processes. The fix of [Q44](bug-Q44-last-prints-too-few-records.md) caused it, so no release has it.

**Symptom.** After a roster change left an update with too few members (R18), 14 of 40 commands printed their records and kept running.

**Cause.** The end included the records that the second node had counted, and the first node, which served the stream, never delivers the stranded one.

**Fix.** With `--no-follow`, the count and the end come from one node: the first healthy one listed. All 20 commands of the tester's script exit, and none of 2,775 commands of Q44's script is empty.

**Rejected, by reading.** Starting the stream at the counted node hangs in the same way if only the node of the end has the stranded update.

**Test.** `last_without_follow_does_not_wait_for_a_record_that_only_the_second_node_has`. In the test of Q44, the first node now refuses the count instead of ignoring it, because the command waits for that answer.

**Cost.** A first node that answers status requests but not the count delays the command until that request times out.
