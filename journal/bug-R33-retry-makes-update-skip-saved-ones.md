# R33: after a client's retry, the next update skipped saved ones

**Found by** a tester of the core (model-labelled), on real processes. Release 0.4.0 has it too. **Fixed.**

**Symptom.** A sender lost its disk with "lost 1" and "lost 2" pending. It saved "road closed" and a client's retry of "lost 1". The lost chain was then delivered, and after a restart the sender
signed "road open" with "lost 2" as its `prev`. A node that caught up delivered "road closed" after it, marked `late`.

**Cause.** The comparison of [R25](bug-R25-roster-changes-reorder-saved-updates.md) moved to a chain that had a copy of the tip's last update. That implies the earlier updates only if the sender has signed the update again.

**Fix.** A tip is further only if it descends from a copy of every update of the present one. `has_all_updates` follows the `prev` fields until it reaches a common ancestor, or a copy with the same `timestamp`.
[R34](bug-R34-restored-copy-skips-saved-updates.md) and [R35](bug-R35-pruned-recovery-skips-saved-updates.md) apply this rule where the sender made no comparison.

**Rejected.** Without the stop at an equal `timestamp`, each comparison would read a whole chain of copies, and one failed update in it would make the sender skip all later ones.

**Not changed.** A retry within 1 s of the lost request counted as signed again until [U49](bug-U49-immediate-retry-skips-saved-update.md). The `late` mark read only both ends of a newer chain, which became [R38](bug-R38-two-retries-hide-saved-update.md).

**Test.** `retry_of_a_lost_update_does_not_make_the_next_one_skip_a_saved_one` failed without the fix.
The tester's script showed the wrong `prev` in 2 of 2 runs without the fix, and in none with it.

**Cost.** Two reads for each compared chain, and for each consecutive retry. No format changes.
