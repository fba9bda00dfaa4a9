# O13: after a disk loss, one restart failed the whole queue

**Found by** a tester of 31a25415 (model-labelled), on real processes. One member lost 5,801 queued updates. A code review had suspected it.

**Symptom.** A wiped node whose last update was pruned everywhere queued updates, and restarted before its fence. All failed with `outcome_unknown`.

**Cause.** A directory that has never fenced may be a copy, and fails its queue if another directory was active after an update's acceptance. A pruned tip has no timestamp, so `adopt_tip` took it for the latest possible.

**Fix.** It uses the time of that directory's fence. A copy that has sent or deleted the queue has fenced after it was made.

**Test.** `restart_keeps_the_queue_of_a_replacement_host_whose_last_update_is_pruned`.

**What remains.** The queue still fails if no voter shows that fence, as after a restart between the new directory's own `Prepare` and its end.
