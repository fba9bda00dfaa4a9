# M9: states from which a node made no progress

**Found by** a reviewer of the engine (model-labelled): three in the simulator, the others by reading. Each test below failed before its fix.
None was shown on real processes.

| Symptom and cause | Fix | Test |
|---|---|---|
| Byzantine votes decide a superseded message after all honest members have released it. A decision counted as "delivered elsewhere", so a restarted node stayed `recovering`, and every node reported a growing lag | A head that the usual peers refuse, and that fewer than `feedback_threshold` of a quorum have delivered or pruned, is still searched for. Neither it nor what depends on it delays a recovery or a gap, and it is no lag | `recovery_does_not_wait_for_an_unavailable_message`, `unavailable_message_causes_no_lasting_lag_and_is_delivered_once_it_is_served` |
| 1,024 abandoned ids filled a voter's part of `unknown_ids` for good | The oldest id is evicted. Echoes evict no later vote | `votes_for_abandoned_ids_do_not_hide_a_later_version` |
| Pulls are keyed by slot, so one version's arrival ended the pull of another | The slot is reported as missing again | `arrival_of_one_version_does_not_end_the_pull_of_another` |
| Only the first unknown version of a slot was requested, even if nobody held it | The one with the most ready votes is requested | `version_that_nobody_serves_does_not_block_the_pull_of_one_with_ready_votes` |
| A claim was queried twice, even if both queries were lost | It is queried with a backoff until its voter answers for the tip | `unbound_vote_is_queried_until_its_voter_answers` |
| Any vote postponed the discards in its chain, so one voter could keep an honest sender's window filled | The timeout starts at the last header, or when echoes became impossible | `changes_of_a_superseded_chain_do_not_postpone_its_release` |
| Compaction freed the votes beyond a second hole, and nothing asked for them again | It sets `uncounted_end` | `votes_that_compaction_has_freed_are_queried_again` |
| A follower cast no ready or commit for a message that it had decided and could not deliver | It casts them once the slot is queried | `follower_votes_for_a_queried_message_that_it_has_decided_and_cannot_deliver` |

**Rejected.** A second limit for unknown ids with a commit still drops the ready votes that totality needs. Exempting only a recovery target's own chain
leaves a decided successor in a later incarnation waiting. A follower that votes for every decided message writes a record more per message in a catch-up.

**States that other fixes removed.**

- A superseded chain without stored messages no longer takes the turn to release (`superseded_chain_without_stored_messages_does_not_block_the_release_of_the_next`).
- A sender no longer extends a chain into a newer roster, so no voter can postpone that, and signing again skips no decided message.
- A second copy after a reused key belongs to U7. A gap in a node's own slots now saves the key or fails the update.

**Not a stall.** `has_dropped_claims` is never cleared. That adds rate-limited queries, only while the first message of one of that sender's chains is stalled.
Clearing it would be wrong, because no voter repeats a dropped vote unasked.

**Cost.** A voter may have 2,048 unknown ids instead of 1,024. A voter that never answers gets one query per 26 s for each stalled chain with its claim.
