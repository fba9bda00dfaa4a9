# R34: the next update followed an incomplete chain of restored copies

**Found by** a tester of the core (model-labelled), on real processes. Release 0.4.0 has it too. **Fixed.**

**Symptom.** A sender signed six updates again at a roster change, and lost its disk when only the first copy had left it. All nodes had delivered the originals. Its next update followed the restored copy,
and a node that caught up marked the other five `late`.

**Cause.** A new incarnation followed the last pending message without any comparison. That is right for a chain that this log has signed, which is complete, but peers can supply a prefix.

**Fix.** Restored messages that only repeat delivered updates count as an empty outbox, so the rule of [R33](bug-R33-retry-makes-update-skip-saved-ones.md) selects the `prev`. If the last originals are
only [committed](bug-U30-roster-change-drops-committed-message.md), the outbox keeps them instead of such copies. The tester found that variant by reading, and the simulator showed it.

**Rejected.** Dropping the copies of delivered updates at the end of the recovery misses originals that are delivered after it.

**Not shown.** By reading, the sender still follows such a copy if it gets a commit vote or is delivered while the last originals stay undecided. These need fewer vote rounds than the copy.

**Tests.** `new_update_follows_all_saved_ones_while_a_restored_copy_of_the_first_is_pending` and `next_update_follows_committed_ones_while_a_restored_copy_of_the_first_is_pending` failed without their fixes.
The tester's script showed the wrong `prev` in 2 of 2 runs without the fix, and in none with it.

**Cost.** One key lookup for each restored copy when an incarnation is opened. The copy stays a tip of its sender's history. No format changes.
