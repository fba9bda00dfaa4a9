# X1 and K36: too much in flight under overload

**Finder.** The overload study of release 0.9.0. With the repair timeouts fixed, goodput held, and totality still took 7 to 21 s.

**Cause.** A send window started unlimited, closed only after its own late delivery, and reopened with an empty outbox. Its minimum was 8 KiB and one message,
whatever the number of senders. A busy sender also accepted thousands of requests in one iteration, counted no votes meanwhile, and so was the last node of every message.

**Fix.** `publisher/send_window.rs`. Own latency still sizes the window. The hop delay, which liars cannot raise, says when it applies, and the node's deliveries of all senders give its lower bounds.

## Exact rules

| Mechanism | Rule |
|---|---|
| Queue delay | The hop delay less three of the fastest syncs, with a decay of 2 s. *Congestion* is 88 ms, or more on slow paths |
| Target | The base latency, 350 ms or half of that base, and five vote intervals or 12 times the CPU's queue delay up to 2 s. It is 2 s longer without queues, falling to nothing at congestion |
| Open window | Unlimited until the quorum or this node is congested, or an own message is late. It reopens with an empty outbox and no congestion |
| Measured window | The sender's delivery rate times the target, plus an eighth of the minimum |
| Light window | 1/64 of the network's rate times the target, while no message waits for the window and the latency is within 1.4 targets |
| Minimum window | Half of the network's rate times the target, and at least 128 KiB, divided by the number of members |
| Proportional window | The sender's share of the deliveries, times 128 KiB. See [X5](bug-X5-light-sender-is-paused.md) |
| Pause | After a late message that exceeds the window, a random time whose mean gives the window's rate: at most 15 s, and two targets without congestion |
| Admission | For 5 s after its own congestion or a refusal, a node keeps two windows in its outbox, and accepts a quarter of one per 50 ms. Beyond that it accepts the default quota, and holds further requests for up to 5 s |

## Result

Real processes under the brief's mix, old and new side by side, with seeds 11 to 13. The old build is the same commit without these changes. Steal was 0, and a CI ran on all cores at low priority,
so only the pairs compare. This machine was three to four times slower than the study's. The 48 nodes have default intervals, and the 96 have 300 and 50 ms. A dash is an infinite p99.

| Three cores | Build | Goodput per second | Totality, s | Quiet senders' p99, s |
|---|---|---|---|---|
| 48 nodes, 150/s | Old | 166, 159, 165 | 1.9, 0.8, 0.9 | 3.1, 2.0, 2.2 |
| | New | 158, 160, 168 | 0.9, 1.3, 1.1 | 2.5, 1.9, 2.3 |
| 48 nodes, 3,000/s | Old | 393, 459, 470 | 3.1, **5.6**, **5.2** | 7.5, 7.5, 8.1 |
| | New | 297, 516, 455 | 2.6, 1.8, 1.3 | 5.4, 3.8, 3.9 |
| 96 nodes, 400/s | Old | 113, 170, 127 | **6.6**, 3.6, **6.7** | –, –, – |
| | New | 67, 128, 91 | 4.4, 1.3, 2.7 | –, –, – |

**The bound costs 25 to 40% of the goodput at 96 nodes.** Their fixed cost per round of votes is most of their CPU, so a longer queue always buys larger batches.

Single runs of the new build with seed 14:

| Setup | Offered | Goodput | Totality, s | Quiet p99, s |
|---|---|---|---|---|
| 96 nodes, three cores | 45; 1,000 | 51; 68 | 3.4; **5.6** | 4.1; 7.9 |
| 96 nodes, two cores | 20; 300 | 16; 30 | **6.5**; **9.3** | –; – |
| 20 nodes, 20 Mbit/s | 866; 2,200 | 269; 275 | No violation | 0.5; 2.3 |
| 20 nodes, disks of 2 MB/s | 1,300; 3,300 | 386; 333 | 1.5; 2.3 | 2.3; 3.2 |
| The same, old build | 1,300 | 329 | 3.0 | 4.9 |
| 20 nodes, 0.08 cores each | 3,200 | 810 | 4.7 | 4.9 |

With spare capacity nothing changes. Simulated with seed 21, old and new: the worst second after a step to 2,000/s has 603 ms in both, a burst of 10,000/s a p99 of 693 ms in both, and satellite nodes 2,077 and 2,084 ms.

## What each step gained, and what failed

Single runs. The simulated ones have 10 nodes at four to ten times their capacity.

| Step | Result |
|---|---|
| Windows from the hop delay alone | Real, 48 nodes: totality 2.2 s instead of 7.0. Simulated CPU: 8 to 29 s, at the busiest sender |
| The node's own delay closes its window too, and limits admission while a batch is overdue | Simulated CPU: 1.6 to 2.4 s. The votes show a congestion about 0.5 s later than the node itself |
| A quarter of a window per 50 ms | With 0.005 cores, 1.7 s instead of 6.4. A limit on the outbox alone let 220 requests into one iteration |
| Own delay counts as latency | Simulated disk: quiet p99 2.0 s instead of 3.2. Four times that delay throttled a sustainable load |
| A pause computed from the present window | **Failed**: all senders resumed at each peak of the delivery rate. 40 senders of 64 KiB had 10.8 s. Random pauses that accumulate have 2.0 s |
| Pacing of large windows | No gain, and up to 46% less goodput on disks. Removed |
| The median round trip as the base | **Failed**: after a cold start of 96 processes it was about 1.5 s, the target 11 s and totality 14.7 s. Bounded by the nearest voter, 3.2 s |
| A target that loses its 2 s at the first queue | **Failed**: 48 nodes delivered 198 of 230/s, below their capacity of 370, and 512 processes had a p99 of 5.2 s near capacity. Falling gradually, all were delivered at 48 nodes. Quiet senders wait about 1 s longer under overload |
| The light window | For the same run of 512 processes. It equals the minimum at 32 members, and was not measured alone |

A max-min share of the observed traffic was rejected on paper. At 2,400 senders most send less than one message per measurement, and one hostile hub would raise the level for all.

## Open

- **Hostile senders are not bounded by the CPU.** Relays pace at the roster's budget. With 0.02 cores and `flood-quota`, honest senders got 9 of 60 updates/s, and 4 before. Relays would have to agree on a lower budget, and [fair-budget](fair-budget.md) has a failed attempt.
- 96 nodes on two cores miss totality at 20/s, so no window helps there.
- Quiet senders miss 2 s under overload: they wait in the same queues, and the first second of a step enters before any node is late.
- A pause also delays an urgent update, because a sender's chain is ordered.

**Tests.** `send_window.rs` of the simulator, and the unit tests. `goodput_holds_when_cpus_are_the_limit` no longer accepts late deliveries, and both `known_issue_m10` tests are plain tests.
