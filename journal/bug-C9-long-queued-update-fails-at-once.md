# C9: an update that was queued for 60 s fails at its first wait for the state

**Found by** 2 of 1,000 fault schedules with the current state (seeds 6000009 and 6000637), after the fix of [C1](bug-C1-evicted-entries.md). Simulated only.

**Symptom.** After a partition of over 90 s, a node failed its queued updates within 2 s of the partition's end, although its state was about to be complete.

**Cause.** The 60 s for which an update may wait for the state ran from its acceptance. Hostile members that claim to vote kept that clock running during the partition, and so would a long backlog.

**Fix.** The time runs from the later of its acceptance and the start of the queue's uninterrupted wait for the state.

**Test.** `wait_for_the_state_has_its_own_timeout`.
