# The following mode and flow control under overload

Real processes, seed 1, MTU 1,500, on one shared 32-core virtual machine that was 35 to 99% busy. Most later runs had a raised
scheduling priority. Each figure is one run, so differences under a factor of two may be noise. Several changes were measured only together.

## A starved node

`bench-node --cpu-limit 0.107` to `0.115`, which is 60% of a voter's CPU. A follower kept up at 900 ms. The mode changes were the cost.

| Version | p99 of each run, s |
|---|---|
| ad2fe9a | 3.9; 11.5 under a profiler |
| Unsubscribe at once; request merged frames at the budget's rate | 3.4, 4.2, 4.4, and one that did not finish |
| Two long batches count as a transit delay; a finished sync is read after the socket; at most 12.5 MB/s of merged frames | 3.0, 3.0 |
| A resumed stream is paced as a complete one | 1.9, 3.3, 16.3 |
| The same without transparent huge pages | 1.6, 1.7 |
| Huge pages suspended during an overload (4662d0d) | 1.7; 3.3 on a saturated host |

The first pacing did nothing: that roster's budget is high, and each resumed stream was estimated at 2 KB while merged frames averaged 17.
A return to voting therefore requested about 8 MB at once, which overflowed the socket.

At 45% the node still **collapses**, to 403 of 2,000 messages/s. Once its socket overflows, it adds pulls, queries, merged frames and probes,
and its client stream reads from the disk. `bench-node` does not model the merged frames that subscribers request from a returning voter.

## Four times the capacity

| Limit | Goodput at ad2fe9a | Quiet senders' p99, s | Goodput after | Quiet senders' p99, s |
|---|---|---|---|---|
| CPU, capacity 1,200/s | 1,550; 104 in a shorter run | 6.2; infinite | 1,224 | 10.5 |
| Link, 225/s | 258 | 2.1; 3.1 in another run | 276 | 1.8 |
| Disk, 337/s | 223 | Infinite | 415 | 4.1 |

The busiest sender was the last node. Its clients alone offered more than its disk's speed, and it stored all of that in its outbox.
The send window also stayed open until a late delivery, and took a flooded first delivery for the base latency.

| Change | Result |
|---|---|
| The window closes while the oldest message is overdue; publishes are held while it is full and the node is behind | Disk row 344 and 382/s |
| The base latency is at most an estimate from round trips and syncs | Disk row 391/s. Simulated totality 6.2 s (disk) and 14.6 s (CPU): all refused requests entered at the first opening |
| The outbox is limited to two windows, for as long as anything is refused | Simulated totality 1.5 and 11.7 s |
| The window does not reopen while publishes are refused | No effect; removed |
| A batch that is as long as a pause no longer lifts the limit | Simulated totality 1.5 and 2.8 s |

Quiet senders **miss** 2 s with CPU or disk as the limit. Without a slow start, about a second of traffic enters before any window closes, and
votes wait behind it on the disk. In the CPU row, half of the busiest sender's time went to zeroing pages while it opened 1,200 connections.
That row also breaks the 5 s bound of totality, at its capacity too. Without huge pages, one run kept it, with 3.8 s for quiet senders.

## Other rows

| Row | Result |
|---|---|
| Default member, 10 minutes, ad2fe9a | p99 1.13 s at 200/s and 1.18 s at 1,000/s |
| Step, worst second, by the host's load | 0.87 s at 35%, 1.6 at 50%, 2.4 at 97%, 9.3 at 99% |
| `--quotas default`, p99 | 1.9 s at 49%; 5.5 and 8.2 s on a saturated host |
| Burst | Nothing lost; p99 1.9 s at 91%, 13 s at 99% |
| Catch-up after 4 s offline at peak | 4.6, 5.4 and 6.2 s, which **misses** 5 s. The p99 was 5.0 to 6.7 s. Not traced |
