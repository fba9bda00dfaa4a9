# Control packets under attack

**Problem.** At 3,000 processes, the brief's mix raised a node's control packets from 38 to 754 per second ([time table](time-table.md)). Each costs a shared host as much CPU again outside the node.

**Result.** Queries fell by 68 to 76%, and the control packets without the cold start's fences by about half. An equivocator's stalled chain costs no query. Figures are simulated, from temporary counters, per honest node and second.

`simulate --nodes 1200 --rate 100 --duration 12 --network wan --byzantine 0.2 --behavior drop,delay,equivocate,withhold,lie --warm-up-ms 6000`, seconds 2 to 12, seeds 20, 21 and 22:

| Sent | Before | After | Grows with |
|---|---|---|---|
| Queries | 248, 323, 220 | 68, 79, 70 | The attackers, up to the limit of 400 |
| Answers | 297, 367, 258 | 90, 102, 88 | The same, plus the attackers' own queries |
| Pulls and refusals | 125, 120, 130 | 99, 137, 114 | The attackers |
| Probes and frame requests | 93, 92, 92 | 73, 73, 74 | The sample. The backoff has hardly begun in 12 s |
| Evidence | 40, 39, 39 | 39, 39, 40 | Ten packets per equivocating key, once |
| Fences of the cold start | 241, 259, 249 | the same | The members, once |
| All control packets | 1,093, 1,251, 1,039 | 658, 734, 683 | |
| Modelled CPU of all honest nodes, s | 1,558, 1,564, 1,440 | 1,300, 1,341, 1,370 | |
| p99, ms | 1,069, 1,130, 1,093 | 1,069, 1,107, 1,090 | |
| Slowest totality, ms | 1,511, 2,834, 2,150 | 1,464, 1,435, 1,730 | |

The nodes also delivered 12 to 15% more messages, all of them the attackers', probably because their chains no longer wait at the limit of queries.

## Causes and rules

| Cause | Rule |
|---|---|
| Every unbound vote in a stalled chain was queried twice | The tally plus the claims bounds each count. Only if that reaches a threshold that the head lacks are those voters asked, and once if they answer (`broadcast/unbound_votes.rs`) |
| A node that was ready for an equivocator's version asked its whole sample forever, for the votes of followers | Known followers count toward the bound, and only they are asked |
| One dropped claim made every first message of that sender cost two queries of the whole sample | A Bloom filter names the voters and chains (`votes/dropped_votes.rs`), which count toward the bound |
| Holders of the other version had to query every vote for the one that is delivered | With evidence for a chain, frames name its ids |
| A delayed message cost a query of the whole sample if a check fell between its first and last commit | The commits get their third of the timeout in a stalled chain too |
| A sender gives a third of the voters later messages, so their tags bind nothing | Such a voter also tags its last ready vote, in about 14 bytes of a frame that it sends anyway. Echoes are not queried while the chain's headers still arrive |
| Each voter without frames cost a probe per second, and a frame request every two | The interval doubles while the voters that stream reach every threshold. A frame or a new fence request resets it |

Totality rests on ready votes, commits and reports. No count can exceed its bound, so a skipped query could not have caused a step. Once an honest member has committed, the whole sample is asked as before.

## Each step

One run each, with seed 1 unless stated. The steps were measured cumulatively.

| Version | 210 nodes, mix: queries; probes | 260 nodes, `withhold`: queries | 1,200 nodes, mix, seed 11: queries |
|---|---|---|---|
| Before | 96; 38 | | 186 |
| The bound, followers, ids after evidence, commits in transit | 19; 38 | | |
| Backoff of probes | 32; 26 | | |
| Filter of dropped claims | 4; 26 | 85 | **277** |
| Tag of the last ready vote, later queries of echoes | | 36 | |
| Only the voters that add to the head's tally | | 35 | |

Among 40 nodes, equivocators caused 33.5 queries before and none after. Probes and frame requests beside silent members fell from 15.9 to 9.8 after 16 s.

## At a low rate

`simulate --nodes 100 --full-quorums --duration 60 --network wan --byzantine 0.2 --behavior drop-all --seed 5`, one run each. "Before" is 67b73a1f, so other changes lie between the two.

| Updates per second | Probes before, after | Frame requests before, after |
|---|---|---|
| 0.05 | 54.5, 48.1 | 11.9, 6.8 |
| 0.5 | 43.8, 34.1 | 12.6, 7.0 |
| 2 | 23.3, 13.1 | 14.3, 8.6 |

An idle voter sends half a probe per second and member of its sample, which agrees with the calculated 260 at 3,000 members. Frames replace most of them from about two updates per second.

## What failed

- **The equivocators were the wrong guess.** They dominate at 210 nodes. At 1,200, chains that advance slowly do (`withhold-partial`, `-select`, `-commit`), and the bound alone only gave them more of the limit.
- **Renewing the proof of being current only when the quorum's time is due.** Two tests of satellite nodes then reported a lag, probably because a bare quorum tolerates no late reply. Only voters in backoff are skipped now. An idle voter thus still probes its sample every 2 s.
- **No hedges during a bulk fetch,** to give `satellite_node_catches_up_at_link_speed` a margin. Its eight seeds took 0.45 s longer on average. They end at 79.10 s on average with the rules above and at 79.16 s without, the limit is near 79.3 s, and either way several seeds miss it.
- **Other settings of the pull window,** for the same test. With c829ed27 its eight seeds end at 78.70 s on average, and its own seed 0.8 s before the limit. Over nine seeds, the mean of 78.42 s rose by 0.1 to 1.5 s with a shorter period,
  earlier or later hedges in the tail, other shares per peer, or earlier abandonment. Later abandonment gave 78.31 s, within the scatter. A window of 5.5 MB leaves 2.3 s of requests queued at the peers, and about 460 messages arrive twice.

## What remains

- Pulls and refusals for `withhold-shards` are now the largest part. The requester asks peers by speed, not by their echoes.
- The remaining queries bind votes that do advance the attackers' chains. A sender that keeps a minority ahead can still reach the limit.
- Attackers that make each voter echo thousands of unknown chains can fill the filter. Each stalled first message of theirs then costs one query of the sample.
- The attackers' own packets, such as their queries, need answers within their allowances.
