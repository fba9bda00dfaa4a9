# Fault schedules on coded stripes

## Problem

Release 0.8.0 replaced the payload layer and the pulls, and only 200 schedules had run on them. Five seeds of release 0.7.0 and one false gap were untraced.
A change of the engine gives a seed another run, and all five seeds pass at 0.8.0, which proves nothing. They were traced with the executable of 0.7.0.

## Series

| Commit | Seeds | Finished | With a violation |
|---|---|---|---|
| ef0223ff (0.8.0) | 2000001 to 2002500 | 2,500 | 1 |
| ef0223ff | 2002501 to 2008500 | 6,000 | 2 |
| 28c47078, with the fixes of those three | 2010001 to 2015000 | 5,000 | 4 |
| A first fix of 2014554, not landed | From 3000001 | 810, then stopped | 7, all from that fix |
| 3fdd3a02 | From 3010001 | 2,095, then stopped | 21, of which 20 were one false lag |
| 1b9e60eb | From 3020001 | 5,172, then stopped for the final CI | 3, all after a step back of a clock |

The target of 10,000 without a violation is not met. No series has run on the fixes of the last three, only their seeds.
Up to 32 schedules were running when the last series stopped, among them 3023684 after 857 s and 3023956 after 712 s. The slowest that passed took 800 s on that overloaded machine.

## What they found

| Seed | Violation | Cause | Change |
|---|---|---|---|
| 2000809, 2008268 | A gap 0.6 and 1.7 s late | A member that delays all packets claimed the range after 4.2 and 4.7 s, and then had another 5 s to serve it. | The two waits share one deadline. A late claimant keeps 2.5 s, the time in which a reachable member responds. |
| 2003503 | A subscriber lacked a dependency | It got a gap over the carrier of that update, and failed over before the node's gap over the original. Its checkpoint covered the original through the carrier's `seq`, so the next node sent no second gap. | The oracle was wrong: that gap was explicit. It now accepts a gap over the exact slot of a carrier of the dependency, and only at a subscriber. |
| 2012470 | An update never reached four of five honest nodes | A node was outside its own sample of 8 when it became ready. Three of nine members were then revoked, the sender among them, and the node entered its sample. Every other member that enters sends its earlier votes, but nothing counted the node's own. It stayed one ready vote short, and all needed its commit. | A roster change counts the node's own votes again. That seed passes with only this change. |
| 2013258 | A node failed for lack of space | A fault of the simulator: it freed the disk of the running clone only. | It frees both. |
| 2013962 | A gap although a member retained the range | The holder restarted 18 ms before the gap, after 21 s offline. The searching node had waited for 3 s, but lacked CPU for the last second, and the oracle took the end of that for the start of its wait. | The oracle was wrong. It now begins the wait anew only with a new process. After a pause or a throttle, the node's running time within the last 5 s counts. |
| 2014554 | `failed` after `saved` | A node and its clone both signed one request. The fence failed the node's copy and adopted the other. The failed entry stayed in the outbox, and an automatic retry found it first. | The request with which the client publishes it again now removes the failed entry, as it does if no equal update exists. A first fix let every retry prefer the saved update. Seven of 810 schedules then failed, because a client went from one id to another without seeing a failure. |
| 3010662 and 19 others | A lag that never ended | The new lag after an outage counted the node's own stream as behind. | It counts only other senders. All 20 seeds pass. |
| 3010359 | A restarted sender's updates waited 60 s | Voters had a gap without an id over its last update, because too few honest members had delivered that before it was pruned. They cannot echo an original after it, only the carrier that follows the stall. | Open, as `known_issue_m79`. |
| 3020911 | A retry became a second update | The node's clock was set back four days, and its disk was lost. The [key horizon](key-horizon.md#exact-rules) of its own gap was limited by that clock. | The limit no longer applies to an attempt that is later than the clock. |
| 3022226 | The same | The clock was set back before a rollback, and no update followed the gap. | After a gap, an attempt over 60 s ahead of the node's clock gets `outcome_unknown`. Without that tolerance, a client with a small skew that always sends `first_attempt` could never publish. The case remains once the clock has nearly reached the attempt, or is corrected. |
| 3023191 | A restored backup sent its queued updates again | The backup predated the first fence, and the clock had been set back a week. Its queue therefore seemed newer than the lost directory's last activity. | Queued updates that are dated over 60 s ahead of the clock also fail as overtaken. Only this seed tests it. |

The shared deadline has a price. An honest holder whose round trip stays above 3 s, and of which no response is arriving, used to be awaited up to a round trip of 5 s. Its sessions time out at that delay anyway.
Sending a pull along with each repeated search would keep that case. It was not built, because behind a slow downlink every member answers late, and each would then send a message.

## Gaps over what a slow holder serves

One holder has 35 messages of 60 kB, and its uplink falls just before a node returns. There were two causes.

**The queue drained too slowly.** Without `uplink_mbit`, the first responses fill the link's queue for 15 s, and the holder pauses to [measure its rate](uplink-rate.md).
Meanwhile each session repeated its request for a report every 300 ms. With the other unpaced datagrams that took half of the link, so the pause lasted 43 s.
The returning node got no report in time, and replaced its session until the one with the partial responses was closed. Nothing arrived for 6 s, and a later trial ended the deadline.
A session now repeats no request while the queue drains, since its request is in that queue.

| Uplink | Gaps before | With only that change |
|---|---|---|
| 8.5 kB/s | 2 in 100 seeds | 0 in 100 |
| 8 kB/s | 9 in 40 | 0 in 140 |

**The holder served each repeated pull.** While its link blocked them, a node repeated its pull for four messages every 0.6 s. The holder then started all queued reads at once, and sent each message four times.
Copies do not extend the deadline, so the gap followed after 96 s in which bytes kept arriving. One response now answers all queued copies of a pull.
This appeared in 1 of the 20 seeds of an existing test at a configured 10 kB/s, after an unrelated change of timing. Our first guess was the shared deadline, which the trace ruled out.

With both changes, 100 further seeds gave no gap at an unconfigured 15 or 10 kB/s, or at a configured 10 or 8.5 kB/s. At an unconfigured 8 kB/s two did, so 0 in 140 had been luck.
That link is exactly as fast as the lowest pacing rate, so its queue probably grows again after the measurement. It is below the documented limit of about 10 kB/s.

## Older cases

| Case | Cause | State |
|---|---|---|
| 1002509 | The schedule applied a roster, and killed that node before the sync. A real operator gets no response then, but the oracle counted the roster as applied. | The simulated operator repeats an unconfirmed request at the next start. The oracle is unchanged. |
| 1002923 | The link was recorded through a carrier. Four new members had a gap over the carriers, which does not name their originals, so they reported that they lacked the link. Seven of twelve is not stable. | Open, as `known_issue_m77`; see below. |
| 901160 | A slow holder extended a search, as the rule for gaps requires. | Open, as `known_issue_m78`. A history does not show the bytes in transit, so no rule of the oracle can excuse only that wait. |
| 1002936, 1001656 | They had not finished. Both simulate a flood: at 101 nodes, and during a long partition of 39. | The first passes at 0.7.0. The second was stopped after 10 minutes with full tracing, while its simulated time still advanced. |
| M76 | A restarted sender could not tell which update a pruned carrier held. | Fixed. It stores the original of each delivered carrier until that is stable. The earlier query at each delivery is gone. |
| M45, M75 | [M45](bug-M45-catch-up-prunes-newest-update.md) needs another log format, and [M75](gap-deadline.md#returning-nodes-that-were-late) another fence. | Open. Neither was attempted again. |

Options for M77, none of them built:

| Option | Objection |
|---|---|
| Count a member with a gap over later carriers as having the link | Such members echo the reply only after an honest one that has the link. If all reports are of that kind, a signed reply would block its sender for 10 minutes instead of 1. |
| Count them once enough members have recorded the link | Enough honest ones means 353 of 512, which is more than stability needs. It would help only small rosters. |
| A queried member asks its own sample, and then records a gap up to the link | It is sound, but each invented link would cost a round of queries at every member with such a gap. It needs a rate limit of its own. |
