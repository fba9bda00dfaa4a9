# M52: an update follows a newer one, or is marked `late`, after gaps in two chains

**Found by** the simulator's fault schedule 1102723 at a069a57, and traced by a developer (model-labelled). **Fixed.**

**Symptom.** A node that returned after its peers had pruned delivered five updates of an honest sender before two older ones, and marked the five `late`.

**Causes.** All three are limits of the fix of [M25](bug-M25-copy-of-skipped-update-out-of-order.md). The seed shows the first and the third; the second is from reading.

| Cause | Fix | Test, seen to fail without the fix |
|---|---|---|
| A copy cited a pruned message whose sender had an earlier unfinished chain. The wait of the original's successor took that for a deadlock, and ended | A wait ends only if no chain that it depends on, directly or not, can advance. Of several such waits, one that the others depend on ends first | `copy_precedes_the_successor_of_its_original_while_its_link_waits_for_an_earlier_chain` |
| If the copies started with a gap too, that gap waited for the originals, so the newer original went first | A waiting head holds back no gap. The timestamps then order the two heads | `copy_after_a_gap_precedes_a_newer_original_after_a_gap` |
| A copy whose original is in a gap looked like a newer update, so the original's successor was `late` | After a gap in the chain of its `prev`, a message is late only behind a higher timestamp. Skipped slots of a later chain make nothing late | `original_is_not_late_after_a_copy_of_its_skipped_prev` |

`original_is_not_late_after_a_gap_over_all_of_a_later_chain` passes without the fixes too. It guards the order of gaps that the second one allows.
With the fixes applied to a069a57, the seed has no violation.

A tester of the core (model-labelled) found the first cause on seven real processes. Its script showed the wrong order in 4 of 4 runs of release 0.4.0. With the fixes, its one valid run and two
with unequal retention were in order; three more runs failed their set-up on a loaded machine.

**Cost.** The first message after a gap can wait for more searches, each of up to 60 s if a member is silent. No format changes.

**Limits.** Two heads of one burst are [M66](bug-M66-gap-reorders-burst.md). Two heads between which the sender's clock went back are [M72](bug-M72-clock-step-reorders-heads.md).
From reading, without a test: after such a clock step and a disk loss, a lost message that follows a gap can lack its `late` mark.

The id M54 was given to a tester's case of this bug on real processes.
