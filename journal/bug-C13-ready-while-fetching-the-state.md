# C13: a node reported `ready` while it fetched the state

**Found by** a tester of the operator's tools (model-labelled), on real processes. An operator replaced disks in turn, and waited for `ready` in `nuhaven status` as the manual says. Pruned entries were lost.

**Cause.** Only `/readyz` asked whether entries were left to fetch. The status, the metrics and `roster apply` knew only the log's recovery.

**Fix.** The engine keeps that answer, and sets it in the step that records a gap. The status and the metrics report `recovering` while it holds. A probe's reply has it as an appended field, which is absent otherwise, so `roster apply` does not count that member as a holder.
Heartbeats and `mode` still describe the log, because subscribers need nothing else.

A problem of its own was rejected: every script that waits for `ready` would have stayed wrong.

**Tests.** `wiped_node_reports_ready_only_once_it_has_the_pruned_entries` and `member_that_fetches_the_state_has_not_caught_up`. Both fail without the fix.

**Cost and limits.** One scan of the senders per 100 ms. A member of release 0.9.0 does not report its fetch.
