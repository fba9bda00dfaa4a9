# M11: memory and work without a bound

**Found by** reading (model-labelled). Each case was then shown on one engine in a test, not on real processes: the memory cases need hundreds of hostile members.

| Symptom and cause | Fix | Test |
|---|---|---|
| Each hub had a window of 65,536 messages. With 30 hubs, a fifth of 3,000 members could store 3.2 million versions, and with 600 hubs 39 million, against a plan of 1.3 million | The hubs of any fifth share 325,000 additional messages | `hubs_raise_the_windows_of_a_fifth_of_the_members_by_a_quarter_at_most` |
| One delivery per 5 s prevented the compaction of a chain, which kept all 16,390 of its headers | Headers beyond every honest vote are freed after 5 s in any chain | `chain_that_advances_slowly_keeps_no_header_without_an_honest_vote` |
| Reroutes of one message could use the idle budget forever | Each relay charges repeated copies to a second account of the sender's quota | `repeated_copies_are_relayed_only_within_the_quota_of_their_sender` |
| Reroutes of a queued message replaced each other, so the queue never filled, and each cost a signature check | They are dropped before that check | `reroutes_of_a_queued_message_cost_no_signature_check` |
| `Unavailable` packets had no limit | They have the rate limit of frames, in a bucket of their own | `flood_of_refusals_is_dropped` |
| Clients could publish 128 MiB while the disk wrote nothing | Publishing waits at 32 MiB, like all other input | `publishing_pauses_while_32_mib_wait_for_the_disk` |

**Rejected.** Charging reroutes to the sender's own quota would let its retries block its first copies. Charging refusals to a peer's request allowance would
let this node's own pulls use up an honest peer's probes.

**Cost.** Among 3,000 members, each of 30 hubs has at most 3,250 messages in flight instead of 16,384, and 676 if all members are hubs. Rosters of up to
100 members are unchanged. A retry that reaches a relay while the earlier copy is queued there is lost at that relay.

**Fixed later.** One vote for the tip of an advancing chain allocated a tally for each of its versions, and a start loaded every unvoted header: [lagging-versions](lagging-versions.md).
The log stored each roster version whole: [roster-transfer](roster-transfer.md#ranges-and-differences).

The limits of unbound votes per voter summed to 160 MB, and claims in active chains had none: [memory-pools](memory-pools.md).

Each structure then had a bound, but their sum was 750 MB, and 578 MB were measured: [memory-budget](memory-budget.md).

**Open.** Undecided messages with a ready vote accumulate over roster versions (`known_issue_m11_messages_with_ready_votes_accumulate_over_roster_versions`).
