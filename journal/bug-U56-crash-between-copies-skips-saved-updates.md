# U56: after a crash between its copies, a sender's next update skipped saved ones

**Found by** a developer (model-labelled), from a lead, in the simulator. Release 0.5.0 has it too. **Fixed.**

**Symptom.** A sender signed 60 pending updates under three roster versions, and its log kept only 23 copies of the third chain. The network had delivered the first message of the first chain, and all of the second.
After the restart, the sender's next update followed the 23 copies. Nothing ordered it after the other 37 saved updates, so a node that catches up can deliver it first.

**Cause.** [R34](bug-R34-restored-copy-skips-saved-updates.md) assumed that a chain that this log has signed is complete. After a crash, the missing copies are signed only for originals that are still pending, and the recovery had delivered those.
The incomplete chain is usually dropped as redundant, but not if the first delivery of its first update is superseded.

**Fix.** `list_kept_messages` keeps no chain of an earlier process that has only copies of saved updates. The next message then gets its `prev` from the comparison of the saved tips.

**Test.** `next_update_follows_all_saved_ones_after_a_crash_between_their_copies` ends the log at 20 sizes. Without the fix, all 9 that end between copies failed. This case was not reproduced on real processes.

**Cost.** After a restart, a complete chain of such copies may be signed once more. No format changes.
