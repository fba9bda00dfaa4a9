# R28: a restart during the copies of stranded updates left the rest unsent

**Found by** a tester of the core (model-labelled), on real processes.

**Symptom.** A sender signed 200 stranded saved updates again, and restarted before the first copy was delivered. The other members got 93 or 128 of 201 updates, and no node reported a problem.
The rest arrived only after the sender's next update.

**Cause.** The new process took the pending copies for redundant and dropped them. Those that it had sent were delivered, so its latest chain had the current roster version, and it checked nothing while idle.

**Fix.** That of [R26](bug-R26-roster-change-interrupts-stranded-copies.md): an idle sender checks the end of its saved updates, and continues from the last delivered copy.

**Test.** `stranded_updates_spread_after_a_restart_before_their_first_copy_is_delivered`, which failed without the fix. With it, the tester's script delivered all 201 updates in two runs.

**Cost.** The remaining updates wait another 10 to 15 s.
