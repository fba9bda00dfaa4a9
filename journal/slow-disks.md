# Slow disks

"Before" is the new build with the change switched off. Simulations use `--network wan`. Real processes ran on 6 cores of a busy 32-core machine.

## Reads for other members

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

### Open

- Lookups of idempotency keys have no budget: one per publish, and one per delivery from a forked sender. Neither has the reload of an abandoned version, nor the `prev` of a fork.
- A node with a slow disk and a cold index falls behind on a sender that keeps citing random old slots, and on the messages that cite that sender.
- The simulator has no page cache. At 2,000 messages/s and 1 ms per read, the workload's own index lookups overload every node once a segment closes: the p99 was 21 s before, and 59 s with 15% for link checks.
  With a wipe, that run never drained and reported liveness, totality and **durability** violations, which were not traced.
  Five real processes with small segments at 1,000/s refused no read.
- Neither the simulator nor the preloaded library lets reads delay fsyncs, as a limit on IOPS does.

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

Open: a node's own disk stands in for those of its sample, so a sender with a fast disk among mostly slow ones keeps the short timeouts. That mix was not measured.
