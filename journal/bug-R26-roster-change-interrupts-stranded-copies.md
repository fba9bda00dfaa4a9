# R26 (open): a roster change during the copies of stranded updates leaves one undelivered

**Found by** the developer of the fix of R25 (model-labelled), by reading. Shown in the simulator, not on real processes.

**Symptom.** A sender signed two stranded saved updates again, and the network dropped the second copy. The roster changed 50 to 300 ms later. The other members
delivered only the first update, also after 15 minutes, and the sender reported no problem. Its next update arrived without the second. At 0 ms and from 350 ms both arrived.
That breaks totality and the order of updates.

**Cause.** By reading: at the roster change no copy is delivered yet, so the originals are the latest chain and `replace_orphan` drops both copies as redundant. The first copy
has its ready votes and is delivered afterwards. It is now the tip, and the dependency check looks only at that.

**Possible fix**, not tried. Treat a saved message in `bypassed_chains` as needing a copy until one is delivered. That set is in memory, so a restart needs more.

**Test.** `known_issue_r26_roster_change_between_the_copies_of_stranded_updates_leaves_one_undelivered` tries five delays, of which three fail.
