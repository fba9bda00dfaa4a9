# Slow disks

"Before" is the new build with the change switched off. Simulations use `--network wan`. Real processes ran on 6 cores of a busy 32-core machine.

## First design: a read budget

The [lookup thread](#second-design-a-lookup-thread) has replaced it. 59b7380 still has it.

The engine thread read the log for pulls, vote queries and link checks, and charged a few microseconds per lookup. The simulator had no read time, so no test saw it.
With the new `--read-micros 5000`, 20 nodes at 20 messages/s stopped under the existing `flood-pull` and `flood-snapshot`: 470 and 403 of about 500 messages were never delivered everywhere.

| Option | Verdict |
|---|---|
| A higher fixed charge per lookup | Not built. Read times range from microseconds to 10 ms, so any constant stalls a slow disk or throttles a fast one. |
| Measured time in the existing per-peer work buckets | Not built. Each bucket admits at least one lookup, and 600 lookups of 30 ms block for 18 s. |
| Reads on a background thread | Not built. Pulls, queries, probes and link checks would all need continuations and a fair queue, and the reads would still compete with fsyncs. It is the way to a faster catch-up from slow disks. |
| **Measured time in one bucket, which members with less recent usage may fill higher** (fb3100c) | Chosen. Those floods now give a p99 of 499 and 539 ms, against 476 with no attack. |

Data in memory is never refused, so an exhausted budget does not affect live traffic.

### The share of time

Ten real processes at 200 messages/s, `wan`; one is wiped at second 10 and returns at 12. A preloaded library delays the engine's first read of each log page by 10 ms. Seeds 1, 2 and 3:

| Share | Worst p99 of seconds 10 to 16, s | Recovery, s |
|---|---|---|
| Before | 4.8, 2.5, 3.7 | 9.3, 5.7, 7.8 |
| 50% | 1.0, 2.8, 2.1 | 6.0, 6.4, 6.1 |
| **25%** | 0.7, 1.2, 1.4 | 11.9, 11.7, 14.0 |

Every run misses the 5 s of totality. The machine was less busy during the 50% runs. We chose 25%, because a slow catch-up delays one member, and slow votes delay all.

| Recovery of a wiped node, s | Before | 25% | 50% |
|---|---|---|---|
| 5 real processes, 1,000/s, the machine's own disk; about 12,000 messages | 0.74, 0.67, 0.45 | 0.85, 0.82, 0.83 | |
| Simulated, 50 nodes, 2,000/s, 0.1 ms per read | 5.1 | 5.3 | 5.1 |
| Simulated, 20 nodes, 2,000/s, 1 ms per read | 3.6 | 10.3 | 6.6 |

The p99 of the first row fell from 400, 1,078 and 555 ms to 284, 369 and 230. The last row is a **regression**: it now violates the time limit of totality, for a p99 of 731 ms instead of 979.
A requester's backoff after refusals leaves some of the budget unused. Limiting it to 160 or 80 ms while responses arrive gave 9.3 and 8.7 s, and was not kept.

### Wrong guesses

- **That a refused lookup could be answered as "no votes".** Two such answers from the sample make an entry unconfirmed, which can end a recovery. A partial reply now has one extra vote element. Older versions ignore such a reply.
- **That a reply could stop at the first refused slot.** The last slot of a run decides all its ancestors, so it is looked up first. This and a burst of 150 instead of 50 ms
  let a wiped node finish, which it had not with 10 ms per read. The two were not measured separately.
- **That a refused link check could mark the link as unverified.** Clients take that to mean pruned history. The echo or delivery waits instead, which is the only limit that delays a decided message.
- **That 15% suffices for link checks.** Honest messages cite closed segments too, and the floods above had a p99 of 3.2 s.

### What it left open

- Lookups of idempotency keys have no budget: one per publish, and one per delivery from a forked sender. Neither has the reload of an abandoned version, nor the `prev` of a fork.
- A node with a slow disk and a cold index falls behind on a sender that keeps citing random old slots, and on the messages that cite that sender.
- The simulator has no page cache. At 2,000 messages/s and 1 ms per read, the workload's own index lookups overload every node once a segment closes: the p99 was 21 s before, and 59 s with 15% for link checks.
  With a wipe, that run never drained and reported liveness, totality and **durability** violations, which were not traced.
  Five real processes with small segments at 1,000/s refused no read.
- Neither the simulator nor the preloaded library lets reads delay fsyncs, as a limit on IOPS does.

### The durability violations, traced

All runs here and below have `--nodes 20 --rate 2000 --read-micros 1000` unless stated. With 15% for link checks, nine of ten wipe schedules drained, after 180 to 446 s.
The tenth (`--duration 16 --faults wipe --fault-at 13 --fault-duration 1`) reported 529 durability, 7,348 liveness and 31,116 totality violations.

**Nothing was lost.** A temporary patch read every confirmed id, with its payload, from all 20 logs at the end of that run. Each of the 31,729 was on at least 19 nodes.
The 529 were the wiped node's own messages, which it had not delivered again: the checker counts a confirmed message that its sender lacks against durability.
The simulator had stopped at second 107, after 15 s without a delivery. Continued, the run had all 32,010 messages on all nodes at second 210.

The stall was real. The wiped node had pulled 24,633 messages and delivered 10,582, after 440,000 requests, and one peer had refused 341,000 reads.
We did not separate refused pulls from refused confirmations. The latter were also unfair: a partial reply covered the senders with the lowest ids, and the second message of sender 19 took 54 s.
Ten nodes at 300/s with 4 ms per read show all three violations at 25% too, and are now a test.

## Second design: a lookup thread

The cause of all this was that the engine thread read files. Now it asks the store's memory, and queues a miss for one background thread (7d50a7e).
The queue is in the store, not the engine, so that the disk stays busy between two polls. The sources grew by about 750 lines, tests in them included.

| Simulated, seed 1 | Read budget | Lookup thread (819c993) | Instant reads |
|---|---|---|---|
| Recovery after a wipe from second 5 to 7, s | 9.1, violation | 3.3 | 3.3 |
| Recovery in the traced run, s | Over 190 at 15% | 6.4 | 6.3 |
| Recovery of 52 s of history, s | Not run | 22.2 | 22.2 |
| Recovery of 12 s at 200/s and 5 ms per read, s | 7.2, violation | 2.3 | |
| p99 of 25 s without faults, ms | 71,540, violation | 535 | |
| p99 under `flood-pull` at 20/s and 5 ms, ms | 410 | 410 | |
| The same with `--retention-bytes 4000000`, so that segments close | 1,756 | 423 | |
| Both under `flood-snapshot` | 393 and 1,184 | 393 and 400 | |

In the floods with small segments, the engines together waited 1.84 to 1.86 s for reads, and 1.84 s without an attack.

| Real processes, alternating, seeds 1 to 3 | 59b7380 | ae4bc7d |
|---|---|---|
| The ten nodes above with 10 ms per cold read: recovery, s | 11.4, 11.3, 12.0, violations | 2.7, 3.1, 2.9 |
| Their worst p99 of seconds 10 to 16, ms | 837, 1,079, 1,042 | 539, 783, 557 |
| 50 nodes, 2,000/s, 20% `silent`, `--faults mixed`, the machine's disk: p99, ms | 1,593, 1,456, 1,328 | 1,312, 1,218, 1,252 |
| Their slowest recovery, s | 4.35, 4.14, 4.37 | 4.43, 4.20, 4.60 |
| Their CPU per delivery, µs | 105, 110, 97 | 105, 111, 93 |

The recovery at 50 nodes is 1 to 5% slower, which we did not trace. The second build has five other commits too, and the machine's load average ranged from 6 to 40.

### What each part gains

| Part switched off | Run | Without | With |
|---|---|---|---|
| All three below, which leaves the thread alone | 25 s | p99 13,333 ms | 535 ms |
| Indexes of the last two closed segments | 25 s | p99 538 ms; engines blocked for 12.8 s in total | 535 ms; 0 s |
| Filter of idempotency keys | 60 s | p99 803 ms; blocked for 52 s | 530 ms; 0.3 s |
| Loading an old segment's index after about 100 lookups in it | Recovery of 52 s | 29.7 s | 22.2 s |

A pull timeout of 200, 400 and 800 ms gave recoveries of 2.7 to 4.7, 2.5 to 3.2 and 2.5 to 3.4 s (the new test's scenario, nine seeds). Its disks need about 2.1 s. A refusal costs the requester more than a wait.

After a start, the filter was first rebuilt at 4,096 entries per second. When five nodes restarted at second 53, the p99 was 7.5 and 29.6 s (seeds 1 and 3), with late totality. One segment per step gives 0.7 and 1.0 s.

### Links of a decided message

Delivery needs only the links' slots. Their ids decide what the client sees under `unverified_links`. These options were weighed, not measured:

| Option | Verdict |
|---|---|
| Skip the check and report the links as verified | Wrong if the echoing members had pruned the slot and this node has not. |
| Mark every link that is not in memory | Every catch-up would mark valid links, on any disk. |
| Check when a client reads | Blocks that client's whole stream, and repeats the reads for each client. |
| Wait for the disk without a limit | A sender with 64 old links per message holds a slow node behind for good. |
| **Start at arrival, in parallel along the chain, and mark what is left after 1 s** | Chosen. The mark stays true, and appears only when the disk cannot keep up. |

### Wrong guesses about the lookup thread

A catch-up of 64 KiB messages from small logs slowed from 2.8-3.9 s to 4.0-5.2 s, even with instant reads.

- **That messages in memory took the uplink from older, queued ones.** Keeping them in order gave 3.7 to 6.5 s. Dropped.
- **That pulls used up the bytes of a deferred vote reply.** Reserving those gave 4.0 to 6.8 s. Dropped.
- Making one kind of lookup synchronous at a time found the cause. Ids that were in a loaded index when a query arrived had been evicted when its other lookups ended, so the reply was partial. A query now keeps them: 2.6 to 4.4 s.

The simulator also charged its vote monitor's own reads to the engine, which looked like a link check that stalls other senders.

Once abandoned votes used these lookups too, the monitor failed six of 2,000 schedules from seed 20,000. A lookup merged the log's votes into a live entry,
and so released a commit vote that the store had synced but the driver had not yet reported as durable. It now merges only the votes that the entry lacks.

### Open

- A node's own clients still make the engine read: old links, repeated keys, and new keys outside the filter. After a start the filter needs up to a second per segment, or 160 s for 20 GiB.
  A heavy sender with a long log, a slow disk and no page cache will fall behind in that time. The same holds, without end, for a log of over 4 million messages. Neither was measured.
- A decided message of a forked sender waits for its key lookup without a timeout, because `duplicate_of` must be right.
- Each pulled message is one read. Neighbors are not merged, because the link was the limit at 1 ms per read.
- Reads still delay no fsync in any of these measurements, and a simulated read of 4 MB takes as long as one of 1 KB.

## Slow fsyncs

The p99 of 12 s in `journal/send-window.md` (128 nodes, 200 ms per fsync) no longer occurred in a run of 8 s: it was 2.27 s before and 2.28 s after. That is near the floor. A message needs five commits
(publish, three votes, delivery), and each first waits for the fsync in progress. The collapse had only moved to slower disks. Once a flight takes more than 2.4 s, the sender
considers the network stalled, halves its window, and never sees a delivery that is fast enough to grow it.

A node now averages its commit time, and adds multiples of the part above 40 ms to four timeouts. Ten simulated nodes, 2,000 messages/s for 10 s, `--fsync-ms 400`:

| Extended timeout | p50, s | p99, s | Vote queries | Ingress ratio |
|---|---|---|---|---|
| None | 5.3 | 24.0 | 3,101 | 1.40 |
| Send window alone | 3.7 | 4.9 | 2,026 | 1.47 |
| Injection retry alone | 5.4 | 23.4 | 3,126 | 1.39 |
| Stall check alone | 5.6 | 26.0 | 1,152 | 1.40 |
| Expected decision time, above which pulls are delayed, alone | 4.8 | 23.9 | 5,215 | 1.54 |
| **All** | 3.7 | 5.2 | 637 | 1.41 |

Seeds 2 and 3 went from 23.5 and 26.6 s to 4.2 and 5.6, or to 4.4 and 6.5 without the expected decision time. 32 nodes at 300 ms went from 6.3 to 3.4 s.

Three of these timeouts count votes, and now share `get_vote_delay`. That doubled the stall check's multiple: over five seeds, the vote queries fell from 512-687 to 175-274, at the same p99 of 4.3 to 5.8 s.
Those runs also dropped the term of the injection retry. The ingress ratio rose from 1.39 to 1.53, so that term stays.

Open: a node's own disk stands in for those of its sample, so a sender with a fast disk among mostly slow ones keeps the short timeouts. That mix was not measured.
