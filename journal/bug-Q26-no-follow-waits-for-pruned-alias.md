# Q26: `subscribe --no-follow --checkpoint` never ended after an alias was pruned

**Found by** a tester of the clients (model-labelled), on real processes.

**Cause.** It ends when its checkpoint covers the log. A stream reports no gap for a pruned alias, so no line ever covered that slot.

**Fix.** A stream with `follow` names such slots in the `last_seen` of a heartbeat, as a filtered one already did. Leaving them out of `/v1/checkpoint` was rejected: a node remembers
a limited number of pruned aliases, and would later answer 410 to a checkpoint that lacks nothing.

**Test.** `subscription_reaches_the_end_checkpoint_past_a_pruned_alias`.

**Cost.** One heartbeat.
