# A14: one damaged old alert made every new alert fail

**Found by** a tester of the clients (model-labelled), on real processes, as a regression of [A13](bug-A13-new-alert-replaces-revision.md). An ended alert was damaged in its sender's log, and its repair waited for an offline member. Each new alert failed after 60 s, and delayed the updates behind it.

**Cause.** The index of own alerts was complete only after it had read the whole retained history, and since A13 every alert waits for it.

**Fix.** The backward scan treats a damaged record like a pruned one. The entries come from the current state, and the latest revisions from their own records, so the result is that of a shorter retention. The index of other members' alerts had the same fault, and shares the fix.

**Test.** `damaged_revision_that_waits_for_its_repair_blocks_no_new_alert` fails without the fix.
