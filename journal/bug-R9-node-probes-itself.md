# R9: a node counted itself as unresponsive after three roster changes

**Found by** testers of the core, the operator's tools and client histories (model-labelled), on real processes.

**Symptom.** After any three roster changes, five nodes with one stopped were all `cut_off` until restarted. They sent nothing again and repaired nothing.

**Cause.** A node announces a new roster by probing 16 random voters, and it may be one of them. `Liveness::poll_probes` excluded the node's own id from
the periodic probes, but not from requested ones. The engine sends no packet to itself, so each roster change added one unanswered probe, and three mean unresponsive.

**Fix.** `poll_probes` removes the node's own id from the final list, which covers every caller of `request_probes`. It has no cost.

**Test.** `rosters::node_counts_itself_as_responsive_after_many_roster_changes` in the simulator.
