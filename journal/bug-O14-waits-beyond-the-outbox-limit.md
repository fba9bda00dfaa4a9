# O14: waits beyond the 90 s of the outbox

[O2](bug-O2-sender-is-blocked.md) left these as limits. They were judged again in the simulator (model-labelled).

## Fixed: a fence that waits for an update which nobody serves

The queue waited for up to 10 minutes. The fence still waits that long, because a newer update would pass the missing one. Each queued update now fails with `outcome_unknown` after 80 s of that wait, and that failure is not provisional.
It cannot be a refusal, since the update may be a retry of the missing one.

Skipping the claim once too few voters name it was not built: it would use up the margin of the quorum that covers disk losses.

**Tests.** The two tests of `run_with_denied_votes` expected the queued update after an outage of 100 s. They now expect its failure within 90 s, and that an update which is accepted then still follows the missing one. A new case of 70 s expects the former result.

**Cost.** An update that would have been sent between 80 s and 10 minutes must be published again. A pending update of a restored backup still waits with the fence.

## No fix: new updates behind a saved, stranded reply (K49)

They fail within 90 s, for 10 minutes. Every later update has the reply as an ancestor, and only the cited sender can sign the carrier that spreads the link. An update that passed the reply would strand a saved update for good.

## No fix: the 257th quick restart (K46)

Every node keeps every incarnation forever, and a hostile key can send exactly what a crash loop sends. So either the memory has no bound, or some restart waits: after 256, about 17 minutes for each further one that publishes.
A restart cannot continue its chain, because a minority may hold another message for the next slot, which would be evidence of equivocation. A signed update cannot fail for good, so a timeout would give only an unknown outcome.

This is the one known cause of a stall in which a quorum really votes and no member reports a missing dependency. In the others, members claim to vote and do not, and a timeout would let them fail every sender's updates.

**Test.** `known_issue_k46_update_after_257_quick_restarts_is_saved_in_time`.

## Attempt failed: a voter that searches the sender's history (M75)

| Step | Result in `known_issue_m75` |
|---|---|
| End `Draining` after one query, and let a voter acknowledge an `Accept` without the originals that most members have pruned | The fence ended 3.8 s after the restart, and the sender carried its two unstable updates |
| The searching voter must echo those carriers | It does not: their `prev` skips slots that are delivered only elsewhere (`follows_all_deliveries`) |

That rule keeps such a voter from echoing a second id for an `origin_seq` ([R24](bug-R24-searching-node-echoes-second-version.md)). It would have to compare each carrier with a decided version instead, and hold those during the search.
Both steps were reverted, since alone they only add carriers to restarts.
