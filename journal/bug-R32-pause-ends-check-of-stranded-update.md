# R32: a pause during the check of a stranded update left it unsent

**Found by** a developer (model-labelled), by reading. Shown in the simulator, not on real processes.

**Symptom.** An idle sender was paused for 10 s while it asked its sample for its last saved update, and its vote streams were then behind for 5 s. The other members did not get that update.

**Cause.** The answers showed the update as stranded before the sender was allowed to sign again. It discarded them, signed nothing, and did not ask again for the same roster version and slot.

**Fix.** It keeps the answers until it may sign.

**Test.** `stranded_update_spreads_after_a_pause_during_its_check`, which failed without the fix.

**Cost.** None.
