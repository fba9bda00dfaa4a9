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

## Exact rules

The [manual](../docs/protocol.md#flow-control-and-bounds) has the summary.

| Mechanism | Rule |
|---|---|
| Admission | See [the send windows](bug-X1-send-windows.md#exact-rules). A node accepts no update while 32 MiB wait for its disk. Held requests get 429 after 5 s. |
| Echo window | A node stores a limited number and size of undecided messages per key and roster version: about 1,000 and 17 MiB, and more in smaller rosters and for [hubs](../docs/roster.md#limits). Beyond that it keeps only votes and headers, and pulls after the decision. A carrier counts as two messages. A sender uses half of it, counted from its last stable update. A node with over 65,536 undelivered messages stores five eighths of that number per key. |
| Lagging messages | Those that are undecided for 5 s share 8,192 to 24,576 vote tallies among their senders: what recent messages leave of 32,768. A chain above its share counts the votes for its first slots only, gets one more slot with each delivery, and queries for the other votes. |
| Recent messages | They have up to 24,576 tallies and headers. Above that, every chain keeps the same fraction of its own. |
| Large headers | Undecided messages share 8 MB among their senders for headers above 512 bytes. The others are read from the log again. |
| Unbound votes | Voters share 56 MiB of claims and 131,072 unknown ids. Above 240,000 undelivered messages both pools shrink, to a third at the least. When a pool is full, a voter above its fair share keeps its commits first, then one claim per sender, then its ready votes. Queries and a new stream replace the evicted votes. [All limits](../docs/bounds.md#memory) |
| Incarnations | Each is remembered forever, so a sender gets 256 at once, then one per minute, and fewer as it accumulates them. A restart costs one, and so does carrying the first update of a chain. |
| Requests | Each member has a reserved share of a node's work and reply bytes, and may use a common pool. Its frames and its refusals of pulls each have a rate limit. |

A message that is delivered elsewhere
when it arrives counts against no budget, quota or incarnation limit.

A message that can no longer be echoed is discarded if it has no vote. One with a vote stays, because Byzantine votes can still complete
its delivery. One with only an echo is discarded 30 s after its sender has moved to a later term or roster version. Other messages of superseded incarnations leave the echo window at one window per 30 days. A full window ends with the next roster version.
Byzantine votes can thus decide a message that no honest member holds. Nodes keep searching for it, but once a quorum has answered that it is
undelivered, it delays no recovery or gap and counts as no lag.

### Modes

After a start, a pause of 1.5 s or a disconnection, a node counts no vote or report and records no gap until 309 sample members, itself included,
have answered with its roster or an earlier version of it. It may have missed versions, and retired keys can be more than a fifth of an old roster.
A sender sends a message only once 309 have answered with that message's roster version or a later one, so a recovery after a disk loss learns that version.

Recovery ends when 309 sample members have sent their state, and the node has delivered what 177 of them, or 68 of its committee, report as delivered.
For up to 1.5 s it fetches the versions that single members vote for, so that it does not echo a second one in place of a forgotten echo.

Catch-up is the following mode, in which a node does less work per message. A follower counts as offline for new messages. It therefore
votes again as soon as the network stops delivering, and otherwise when it has caught up, with a backoff if it falls behind repeatedly.
It does not try that for 3 s after a batch has waited for its CPU. While its pulls wait for their window, it pauses its shards and pulls new messages too, which takes less of its link and CPU.
