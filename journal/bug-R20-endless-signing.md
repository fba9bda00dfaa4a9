# R20: a stranded saved reply made its sender sign again without end

**Found by** a tester of the roster fixes (model-labelled), on real processes. Two fixes for roster changes caused it together.

**Symptom.** The sender opened two incarnations every 26 s, and its new update stayed pending.

**Cause.** Once the first copy was delivered, `find_further_tip` chose the stranded chain as `prev` again, since it had more saved updates. The sender then bypassed it again.

**Fix.** A process never continues from a chain that it has bypassed.

**Test.** `stranded_thread_of_two_senders_spreads_and_blocks_neither`.

**Cost.** That set is in memory, so a restart can cost one more round of queries.
