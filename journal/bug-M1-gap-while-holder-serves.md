# M1: A gap was recorded while a member held the messages

A review of the journal found it, and a tester of recorded histories reproduced it (model-labelled).

## How it showed

A wiped node skipped 1,180 of 1,500 messages while their holder served them at 0.2 Mbit/s. A search could also end after 5 s, never ask the holder in a federation
of over 1,000, or miss a holder that retained only the middle of a pruned range.

## Cause

One timer served all chains, and only a transfer above 32 KiB/s postponed it. The search pulled just the two ends of a range, from members in rotation, and did not record who had answered.

## Fix

`Packet::Search` asks every member for whole ranges, and `Packet::Holdings` lists what it holds. The store keeps its retained gaps in memory, so the answer is exact up to
eight runs per range, and a superset beyond that. `repair/search.rs` awaits each member until it has answered that it lacks the slot, or has been silent or has served nothing for 60 s.

## What was tried or rejected

Two new packets in wire version 3. By calculation, a search of 3,000 chains among 3,000 members sends up to 150 MB, at a quarter of the uplink. A hostile holder that serves one
real message per minute delays the chains that it claims for as long as it has such messages. A log with retained gaps searches its index for them at each start.

## Test

Rejected by reasoning, not built:
- A timer per chain. A slow holder that is busy with one chain lets the timers of the others expire. Progress therefore counts per holder.
- A new 60 s for each range. Members prune more meanwhile, so one offline member would keep a node behind forever. Silence counts per member, while the node keeps asking it.
- Pulling the union of all claims from the front. One false claim would hide a true one. A claimant gets single trial pulls until it has served.

## Cost

`history_that_a_slow_holder_serves_is_not_a_gap`, `search_soon_after_another_waits_for_a_paused_holder`, `history_before_a_gap_is_delivered_if_enough_holders_report_it`,
`last_of_3000_members_is_asked_for_each_of_3000_chains`, `false_claim_delays_the_gap_by_one_timeout_and_hides_no_holder`.
Only the first fails without the fix. The others guard the new search.

## The node's own failures

A tester of that fix (model-labelled) blocked a returning node's fsync for 111 s under traffic, and it recorded a gap over 20 messages that their holder served.
The timeouts ran in real time, apart from two kinds of outage. A developer (model-labelled) found the other rows by reading. Each test failed without its fix.

| The node | Fix | Test |
|---|---|---|
| Dropped responses while its disk was backlogged | Such a response restarts its holder's timeout | `holder_is_awaited_while_the_disk_of_the_searching_node_blocks` |
| Dropped responses of a roster version that it had yet to fetch | The same | `holder_is_awaited_while_the_searching_node_lacks_the_roster_of_its_messages` |
| Asked nobody while its roster was unconfirmed | Any time without an update of the searches is excluded, whatever its cause | `time_without_updates_counts_toward_no_timeout` |
| Repeated a lost request only after 60 s, because of its own rate limit | A request's timeout counts its repetitions | `lost_request_is_repeated_before_its_timeout_however_long_the_rate_limit_delays_it` |
| Added an outage to the time of an arrival within it, and then asked no holder for that long | No time moves beyond the present | `arrival_during_an_outage_does_not_suspend_later_trial_pulls` |

On seven processes with an fsync that blocked for 115 s, 0.3.0 skipped all 20 messages, and the fix delivered them; one run each.

Rejected: stopping all timeouts while the disk is backlogged. A disk that blocks in cycles can still drop every response, and a silent member would then be awaited without need.
Left as they are: a banned member has sent a forgery, so it counts as failed. A congested disk and a full backlog stop only ordinary pulls; trial pulls go on and are accepted.

**Cost.** A dropped response is unverified, so a hostile member can delay a gap for as long as the node's disk is backlogged or it lacks that roster version.

Not changed, and not reproduced: an answer to a search is dropped if its sender has exhausted its allowance of requests. That would have to happen to every repetition for 60 s.
