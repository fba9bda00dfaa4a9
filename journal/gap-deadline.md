# One deadline for pruned history

## Problem

A gap needed an answer, or 60 s of silence, from every member. Among 3,000 members one is always offline, so a node that returned after its peers had pruned delivered nothing of those senders for a minute,
and filled its disk meanwhile (M37). Further timeouts per member, run and part of the backlog multiplied that minute (M36, M62).

## Rule

A range becomes a gap once no reachable member has served it for 5 s. [The manual](../docs/protocol.md#pruned-history) has the details. Time is counted per trial pull, so an outage of the searching node counts for nothing,
and the code that shifted every timeout after an outage is gone.

| Question | Options | Choice |
|---|---|---|
| An offline member | The whole 5 s: finding the floor takes about 1 s, so today's updates would arrive after more than 5 s. | 2.5 s for a member from which nothing at all has arrived. |
| One deadline, or one per member | A single one lets a liar use it up, after which an honest holder of the next range is never asked. | Each member's time runs separately, and any arrival extends all of them. |
| Payloads without room | Skipping them with the head loses a whole backlog to one unreadable record. A new deadline per part is M62. | One further deadline, in which the holder is asked for one of them. |
| An unreadable record under load | Its holder keeps serving what the others have pruned since, and so extends the deadline forever (M36). | No search follows a rising floor while another is stalled on a holder's claim. |

## What failed

With 5 s instead of 60, congestion looks like failure. Each of these versions recorded a gap over updates that a running holder served, in simulations with a holder behind 10 or 25 kB/s or twelve holders behind one
downlink of 30 kB/s. No node in them knew its link's speed.

| Version | What happened | Change |
|---|---|---|
| 2.5 s for every member that answers no search | The answer waited behind the holder's own responses. | 5 s for a member that has sent anything lately. |
| Only complete messages extend the deadline | By calculation, one of 64 KiB takes 6.5 s at 10 kB/s. | The time runs 12 times slower while a response is arriving. |
| ... and only while its bytes keep coming | The transport paused for 4 to 5 s after losses, in transfers of 44 to 220 s. 8 of 20 cases failed even without that condition. | A twelfth of the transfer's duration is added. |
| A holder's own messages extend its deadline | Trial pulls to twelve holders took 5.7 MB for a history of 2.4 MB, and duplicates earned nothing. | Any arrival extends it, and all trials slow down while one response is arriving. |

All 18 cases of the two tests then passed. One that was left out failed: 60 kB messages from a holder behind 10 kB/s (M74, [below](#large-messages-on-a-slow-link)).

The test with a slow holder also showed an older fault. The id of a wholly pruned chain was decided only by its last message, so the node cast no vote for that sender until the holder had served it.
The members' floors name that id, and now decide it.

## Large messages on a slow link

We blamed M74 on losses that silenced the holder for 6 s. That was wrong: the simulator delivered a segmented send with its last datagram, so 60 kB were 6 s of silence.
It now divides a send into groups of 100 ms. Behind that artifact were three faults of the search, and one of the transport:

| Fault | Change |
|---|---|
| Pulls from before the search fill the holder's queue for 13 s. Its answer waits there, so it counted as unreachable while its responses arrived. | An overdue answer counts as a claim while a response is arriving. |
| "Arriving" meant a complete packet within 2.5 s, or bytes within the pull timeout, which is about one datagram's time on that link. | Bytes count for 2.5 s too. |
| The slowdown was sampled at each trial, so one pause charged 2 s for an interval in which bytes had arrived. | The trials have their own clock, which is slowed continuously. |
| The holder's requests for reports wait in its queue, so its sessions time out and drop their partial packets. Each replacement starts with the full initial window. It then sends no byte of a response for 7 s and more. | It was F14, and the transport now [finds a slow link's rate](uplink-rate.md). The figures below precede that. |

Gaps in 20 seeds, with 35 messages and the default `uplink_mbit`:

| Uplink, kB/s | 10 | 11 | 12 | 13 | 14 | 15, 20, 25, 30, 40 |
|---|---|---|---|---|---|---|
| Gaps | 20 | 14 | 4 | 2 | 1 | 0 |

With `uplink_mbit` set to the link's speed, 10 kB/s has none. A longer deadline would not help the rest: it would have to cover a holder that answers searches and sends nothing else, which is what a liar does.

## Claims in turns

Each claimant had a deadline of its own, which restarted when it withdrew its claim. By reading the code, two hostile members that claim alternately could block a gap, and so a sender's later updates, forever.
Keeping the used time would still give 600 members 50 minutes. A claim that appears after the first 5 s is now tried like any other, but awaited only while its member serves.

## A denial expires

Fault schedule 900533 recorded a gap over an update that a reachable member had held for almost 4 s. That member resumed from a pause and answered the queued search first, truthfully, with "I lack it".
It then delivered the update from its own receive buffer. Its denial stood for the rest of the search, which another chain kept open.

| Option | Why or why not |
|---|---|
| A last round of requests before each gap | A hostile member could use its 5 s twice, and an offline one would cost a second timeout. |
| Every pass goes to every member | Timeouts count passes. By calculation, a pass over 3,000 members takes 1 s at 10 Mbit/s, which would double the wait for an offline member. |
| The holder announces what it gets | It would have to store every member's searches. |
| **Ask again every second, with what the passes leave of the rate limit** | No gap waits longer, and a range that a holder is serving costs nothing. |

## Returning nodes that were late

| Schedule | Cause | Result |
|---|---|---|
| 12176, 107 members | Only a query reports a floor. Queries are limited to 300 voters per second, and one chain used up a round, so searches started at three chains per second. | Chains whose messages are refused or pruned share the packets of a round. The oracle's totality time fell from 8.5 s to 0.1 s. |
| 901160, 4 members | A holder behind 14 kB/s served until 10.7 s after the node's return, partly from a simulated queue that outlives its partition. The rule requires that wait, and the oracle forbids it. | Open as `known_issue_m78`. Awaiting such a holder correctly raised the miss from 0.5 s to 9.2 s. |

M75 has another cause. A restarted sender needs a quorum that has delivered its last slot (S3) or holds every unrecorded original up to its tip (F3), and a searching node can do neither.
A timeout on the first would only move the wait to the second, and the fence's safety rests on that one.

## Working space

The engine's shares followed `max_size_mib`, so a small limit made a catch-up slow (M19). They now follow the [working space](working-space.md). In the simulated case of M19, a wiped node with 8 MiB took 6.7 s for about 38 MB,
and now takes less than 5 s.

We wanted to delete header-only pulls and deferred payloads too. They stay: a single holder's history is confirmed only by its last message, and at peak traffic it exceeds any fixed space within a minute.
Without the pass over the headers, that would be a gap while a member serves it, or an unbounded disk.

## Cost

- A holder that is unreachable for a few seconds at the wrong time now causes a gap. Before, it had a minute.
- A hostile member that claims a range delays its gap by 5 s, and by up to 60 s if it starts a response and never ends it. With real history to serve, it can extend that at one message per 2 s.
- A single holder's messages before a range that nobody holds remain part of the gap ([M15](bug-M15-single-holder-before-gap.md)). That is now the stated rule.

## Exact rules

As of release 0.9.0. The [manual](../docs/protocol.md#pruned-history) has the summary.

| Member | Is awaited |
|---|---|
| Answers that it lacks the slot | No longer. It may be catching up too, so it is asked again every second until a holder serves the range. |
| Answers no search | For 5 s, or for 2.5 s if it sends nothing else either; once per catch-up. If one of its responses is arriving, it counts as claiming the slot, since its answer may be queued behind that. |
| Claims the slot | For 5 s. Each pruned message that arrives extends that by 2 s, up to 5 s from then. While a response is arriving, the time runs 12 times slower. A long transfer adds a twelfth of its duration to the 5 s, up to 60 s. |
| First claims it later, and has not served lately | For what is left of the 5 s, and at least 2.5 s. |
| First claims it more than 5 s into the search | Only while it serves. It is still asked for the slot. |

Time in which the node does not ask is excluded, and a response that it drops for a backlogged disk or a missing roster counts as served.
Payloads without room in the working space get their own 5 s afterwards, so that one unreadable record does not take them into its gap.
An answer merges its runs beyond eight per range, so such a member is asked again, with one range per missing run.
For 60 s after a holder has refused a pull because its record is corrupt, it answers that it lacks that slot. It still claims an unreadable one.
A holder that serves at the minimum rate delays only the chains that it claims and their dependents. A sender's chains get their gaps in order.

Meanwhile the node votes for the new messages of those chains. A decided `prev` counts as voted for, and 177 echoes stand for its own check of the links.
It echoes only a message that follows all known deliveries of its sender. It keeps every payload that it has voted for, even beyond its working space.

One holder is enough if the members together hold every message from that slot up to a confirmed id, which covers its ancestors. A message before a range that nobody
holds needs 177 delivery reports of its own. Without them it is part of the gap, because its holder and its sender could have invented it.
If enough members hold it, it waits 5 s for their reports, from when it is the next to deliver.

The minimum rate of a holder is one message per 2 s, or a response whose bytes keep arriving and that is complete within 60 s.
