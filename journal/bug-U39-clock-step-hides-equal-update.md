# U39 (partly fixed): after a corrected clock, an equal update is saved and reaches no client

**Found by** a tester of the operator's tools (model-labelled), on real processes.

**Symptom.** A sender whose clock was an hour ahead saved "closed" and "open", and restarted with the right clock. After the key had expired, it published "closed" again, and got 201 with the old id. Every node logged only an alias.

**Cause.** A key expires on the log's clock. Nodes remember a pruned update until its timestamp plus the age limit, which was still an hour away. A lowered age limit has the same effect.

**Fix.** The sender remembers that update like the others, so it can see that the new one would be an alias. It now refuses it with 422 `key_reused`, and the client can use another key.

| Rejected, on paper | Why |
|---|---|
| Raise the timestamp above the remembered one | It would be as wrong as the old clock, and filters by time would miss the update. |
| Apply the [rule of `prev`](bug-U23-stopped-node-hides-equal-update.md) to pruned updates too | A retry by a sender that has skipped its first copy in a gap would be a second record. |
| The same, with a bit in the incarnation number that says "after a gap" | It would deliver the update. But it halves the random step that keeps incarnations unique, released senders set that bit at random, and the frontier shows no ancestry across a fork. |

**Still open.** A sender that has forgotten the update cannot refuse it. That is the rest of U23.

**Test.** `update_that_would_be_hidden_after_a_clock_step_is_refused`. On four real processes, the tester's update got the 422.

**Cost.** That key and content are refused for as long as the clock was ahead. A retry gets the same 422 if its key file was deleted and its message is pruned but remembered; it used to become an alias.
