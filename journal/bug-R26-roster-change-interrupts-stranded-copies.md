# R26: a roster change during the copies of stranded updates left one undelivered

**Found by** the developer of the fix of R25 (model-labelled), by reading. Shown in the simulator, not on real processes.

**Symptom.** A sender signed two stranded saved updates again, and the network dropped the second copy. The roster changed 50 to 300 ms later. The other members
delivered only the first update, also after 15 minutes, and the sender reported no problem. Its next update arrived without the second.

**Cause.** At the roster change no copy was delivered yet, so the originals were the latest chain and `replace_orphan` dropped both copies as redundant. The first copy
had its ready votes and was delivered afterwards. The idle sender then asked its sample only for that copy, its highest `seq`, and its next update skipped the originals because they counted as bypassed.

**Fix.** An idle sender checks the message that its next update would follow, which `saved_tip.rs` derives from the log. Dropping the copy of a bypassed update ends the bypass,
so the check runs again. Neither needs stored state, so they also cover a restart ([R28](bug-R28-restart-interrupts-stranded-copies.md)).

The tests showed two more faults on that path:

- A second bypass copied the updates that already had a delivered copy. With the new check, every restart would have done so. It now continues from the last delivered copy.
- The log keeps only the first replacement of a message. If that copy was dropped, a reply to the stranded original failed with a lost link. It now cites the delivered alias.

**Rejected.** Keeping the copies of every chain in `bypassed_chains` would save the second wait. But that set is in memory, and a crash can leave only the first copies in the log.

**Tests.** `stranded_updates_spread_after_a_roster_change_between_their_copies`, `stranded_updates_spread_after_a_roster_change_and_a_restart_between_their_copies`,
`restart_does_not_repeat_the_delivered_copy_of_a_stranded_update` and `reply_to_a_stranded_update_cites_the_copy_of_the_second_attempt` failed without the fix.
`stranded_updates_spread_after_a_restart_between_their_copies` passed before too.

**Cost.** An interrupted bypass waits its 10 to 15 s again. One alias lookup per stranded message. No format changes.
