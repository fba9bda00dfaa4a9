# R2: an old roster's sample decided its slots forever

**Found by** testers of consistency and of the engine (model-labelled), on real processes.

**Symptom.** After 4 founders grew to 10 members, one or two compromised founders could split a slot, give a new member a false history, publish with a revoked key,
or make every node report a growing lag.

**Cause.** The sender chooses a slot's roster version, and votes were counted in that version's sample with that version's thresholds. One of four founders reached `feedback_threshold`.
A key's state stopped only echoes, which feedback does not need.

**Fix.** Every vote is counted in the current sample. An old slot gets no echo and no ready vote by echoes, so it needs honest ready votes from the time when its version was current.
The old samples and the vouching for a replaced key's messages are removed. [R1](bug-R1-two-quorums-split-a-slot.md) has the thresholds, the rejected options and the cost.

Undecided messages of an old version may now stay undecided, so they must not block their copies (R7 and R8). The echo window, the limit on open chains and the refusal of forks
therefore apply per roster version, and so does the slow release of echoed messages.

**Tests.** `broadcast::tests::rosters`, above all `founders_below_the_current_thresholds_cause_no_vote_in_an_old_slot` and `old_slot_gets_no_echo_and_no_ready_by_echoes`.

**What remains.** A retired key's message that had its ready votes before the change can be delivered after it, because an unreachable node may have delivered it already.
