# R4: a node that had lost its disk echoed a second version

**Found by** a tester of consistency (model-labelled), on real processes.

**Symptom.** Two of five honest nodes lost their disks, one well after the other had recovered. An equivocator then had B delivered in a slot in which they had delivered A.

**Cause.** Recovery fetched what a single member reported as delivered only if the slot had no signed version yet, and never what a member had merely voted for. A node that
received B first ignored the report for A and echoed B. Forgotten echoes thereby added up over a slot's whole life, while the thresholds allow for 1% of the members.

**Fix.** If a version can still be decided, an honest member of every quorum has voted for it. Before it votes, a recovering node now fetches the missing messages for which single members vote,
and each slot in which a member's vote does not match the version that it holds. It then echoes the first version again, or has evidence against the key.
A node also no longer echoes a version if a header in the next slot names another id as its `prev`.

**Rejected.** Withholding the echo while any member claims another version would let one liar stop all echoes. The first version asked every voter for every
missing slot. With 64 KiB messages the duplicates delayed a catch-up, and `backlog_is_fetched_under_load_with_a_small_log` failed. Slots with `feedback_threshold` votes are now left to the requester.

**Tests.** `forgotten_echoes` in the simulator.

**Cost.** Under load, recovery takes up to one more round of pulls, within the existing limit of 1.5 s for that phase.

**What remains.** A liar that serves nothing looks like a slow honest member, so the wait is bounded, and so is the number of fetched claims (256). A disk loss whose recovery does not obtain the version still counts toward the 1%.
