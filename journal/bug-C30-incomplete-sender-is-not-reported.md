# C30: no operator learned that the current state had lost entries

**Found by** a tester of the operator's tools (model-labelled), on real processes.

**Symptom.** Senders stayed in `Nuhaven-Incomplete` while `/readyz` was 200, `problems` was empty and no alert rule fired.

**Cause.** Only the answers to queries had those names.

**Fix.** Every 5 s, the node sets the problem `incomplete_senders` from the same selection, which also logs it and sets `nuhaven_problem`.
A hostile member can cause it at every node by exceeding its share. So it has its own rule `NuhavenStateIncomplete`, which is only a warning, and no banner in the console, where it would hide "Behind". The state view names those senders already.

**Tests.** `sender_whose_entries_every_node_has_lost_is_named_and_blocks_no_other` fails without the fix. `health.test.js` checks the banner.

**Cost.** One pass over the index in memory every 5 s, which was not timed.
