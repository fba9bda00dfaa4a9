# O13 (open): after a disk loss, one restart failed the whole queue

**Found by** a tester of 31a25415 (model-labelled), on real processes. One member lost 5,801 queued updates. A code review had suspected it.

**Symptom.** A wiped node whose last update was pruned everywhere queued updates, and restarted before its fence. All failed with `outcome_unknown`.

**Cause.** A directory that has never fenced may be a copy, and fails its queue if another directory was active after an update's acceptance. A pruned tip has no timestamp, so `adopt_tip` took it for the latest possible.

**Attempt, undone.** 3f184342 dated a pruned tip by the fence of its directory, since a copy fences after it was made. A tester then let a host that had fenced earlier publish after a cut-off standby had queued an update.
Once that was pruned, the restarted standby sent its older update. The fence is only a lower bound, and both runs show the sender the same fence and the same gap. A fix needs the members to keep the time of each sender's last pruned update.

**Tests.** `known_issue_o13_restart_keeps_the_queue_of_a_replacement_host_whose_last_update_is_pruned`, and `restarted_standby_does_not_send_its_queue_after_a_newer_update_that_is_pruned` against the attempt.
