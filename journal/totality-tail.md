# The slow tail of totality

## Problem

Two of 10,000 schedules missed the 5 s limit. Any change of the engine gives every seed another run, so fixing two seeds proves little. The checker
now reports each schedule's slowest delivery, and I traced the cases above 2.5 s.

## Causes

| Seeds | Cause | Change |
|---|---|---|
| 7607, 531, 551, 881 | A node got a message after its votes had passed. The entry waited in one FIFO queue, served every 2 s, behind Byzantine slots | Queues that are fair by sender, and a routine interval in proportion to the sample size |
| 7607, 1347 | The overload delay, up to 1 s, was multiplied by eight in the query interval | It is added once |
| 3752 | After a cold start with the minimum of voters, two needed voters had just caught up and ignored queries for the slot. Its sender was probably throttled there | A query for the first undelivered slot of a chain always causes a pull |
| 855, 1104, 2646, 3500 | A node started during an outage and took it for the round trip of every peer. An earlier fix waited for a faster probe reply, but no probe is timed while earlier ones are unanswered. Each fetch timeout took 2 to 3 s | Replies to rounds and vote queries are timed too |
| 992 | A peer's delivery report was ignored for an entry younger than 1 s | An entry with few votes is queried at once |
| 2993 | Single late votes counted as progress | Progress needs a quarter of the feedback threshold |
| 2977, 1216, 1240 | A gap, or the end of recovery, waited about 1 s for a second failed query | The second follows the first at once |

Seed 20286 (410 for a resumed node's client) fails at 6c8e97e and passes from 2965e22, which pins a large commit. That pin needed a client that had
read something in this process. A follower of a restarted or empty node now registers itself; I found that by reading.

## Results

Schedules whose slowest delivery exceeds each time. Other changes of catch-up and relaying landed between the rows.

| Commit | Seeds | 2.5 s | 3 s | 3.5 s | 5 s | Slowest |
|---|---|---|---|---|---|---|
| 70a8372, before | 1 to 4,000 | 43 | 13 | 6 | 1 | 5.49 s |
| fcc3ef0, fair queues | 1 to 2,000 | 6 | 2 | 2 | 1 | 5.09 s |
| 55a6637 | 2,001 to 4,000 | 8 | 3 | 2 | 1 | 9.68 s |
| 7d0c2aa, the last four changes | 4,001 to 6,500 | 4 | 0 | 0 | 0 | 2.78 s |
| 5593c93 | 6,501 to 9,000 | 2 | 0 | 0 | 0 | 2.76 s |
| 4c1dd21 | 10,001 to 15,000 | 3 | 0 | 0 | 0 | 2.68 s |
| fdc7dce | 15,001 to 18,000 | 1 | 0 | 0 | 0 | 2.51 s |
| 2ce2143 | 18,001 to 20,500 | 2 | 0 | 0 | 0 | 2.60 s |
| a670999 | 1 to 7,000 | 5 | 2 | 0 | 0 | 3.43 s |

Seeds 12867 and 15842 in these rows broke the sender's order; see [simulation](simulation.md). The causes of the two slowest in the last row,
4314 and 3053 (`flood-incarnation`), are not isolated.

Each change by itself, from its scripted test with the change removed:

| Change | Without | With |
|---|---|---|
| Timing of round replies | 2.7 s | under 2 s |
| Routine interval by sample size | 2.4 s | under 1.5 s |
| No query of false ids and blocked descendants | 10,951 queried slots at one node | under 200 |
| Lower rate for stuck senders, at 20 members | 8.5 queries/s | under 1.9 |

## The cost of queries

A queried slot makes every receiver that lacks it pull it. At 200 nodes under `mixed` (300 messages/s, 10 s), the fair queues and the narrower selection
cut pull requests from 3.2 million to 135,000. The p99 was unchanged at 732 ms. Queries rose from 1,508 to 2,299 and packets from 3,572 to 3,750 per
second, because that sample's routine interval is now shorter. At 512 it is unchanged at 3 s, and 15 s for stuck senders: 68 packets/s by calculation.

Marking senders cannot bound the rate: 600 of them can take turns at being new. The packet budget does, and the mark only orders the queue.
Byzantine readies can still make entries urgent at the few nodes whose samples contain enough ready members, which costs them one query per second when busy.

A wrong guess: `satellite_node_catches_up_at_link_speed` failed by 81 ms with the new queues, and I blamed routine queries, then the narrower selection. Neither change moved it.
Its tail waited for a third round. It passed with a limit on the overload delay of stall checks, applied together with other commits, so that gain is not isolated.
