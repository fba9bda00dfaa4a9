# U18: a crash just after a recovery failed every queued update

**Found by** a tester of recorded histories (model-labelled).

**Symptom.** A node with pending and queued updates started after a roster change, and was killed 20 ms after it had signed the pending one again. After the next start, the queued
updates were `failed` with `outcome_unknown`.

**Cause.** `outbox/baseline` was removed up to 100 ms after that signature, so the next start took the node's own copy for one of another directory.

**Fix.** The file is gone. Only a message that the log has not signed makes the queue [outdated](outdated-updates.md).

**Tests.** `recovery_across_a_roster_change_that_is_interrupted_at_any_log_operation_fails_no_update`. On four processes, release 0.3.0 failed the update in 5 of 8 runs, and the fix in 0 of 8.

**Cost.** Log format 4.
