# CPU time of a catch-up

**Problem.** In the harsh schedule of `promise-check.md`, three wiped nodes share one core and each fetch about 43,000 messages of 2.6 KB. They must be `ready`, and have streamed everything to a client, within 5 s.

**Result.** The check passed once on a quiet machine, and still fails by 0.01 s on a saturated one. That is not the slack that we aimed for.

| Build | Load average, 32 cores | Recovery, s | Totality, s | p99 of the other nodes, s | Verdict |
|---|---|---|---|---|---|
| 59b7380 | About 20 | 7.07 | 8.57 | 1.35 | Fail |
| 70d3406 | 41 | 5.31 | 5.18 | 0.30 | Fail |
| 108a871 without its last two limits | 9 | 5.1 and 5.5 from the launch, by the logs | | | Invalid: a recorder process died with SIGSEGV. It would probably have failed |
| The same, repeated for that reason | 10 | 4.20 | 4.67 | 0.27 | Pass |
| 7e77e0d | 47 | 4.65 | 5.01 | 0.29 | Fail |

These are all runs, with seed 3. The final build has had no run on a quiet machine. Jobs at idle priority on other cores slowed a fixed loop by up to 1.8 times, probably through shared physical cores.

## Method

A reproduction starts 12 nodes from a stored history of 44,700 messages in five incarnations, with a cold page cache and 600 new messages/s. Three empty nodes share one core, each with the check's TLS clients.
The machine was loaded in every run. Runs in sequence differ by up to 30%, so most variants ran side by side on that core, as one of the three nodes.

| Side by side, three runs | CPU per message, µs | Peak memory, MB |
|---|---|---|
| 59b7380 | 42.9, 53.8, 53.8 | 190 to 217 |
| All changes but the reply pool | 32.9, 41.6, 38.9 | 93 to 111 |

## Causes

Cryptography was not the cost. Zeroing new pages took 22 to 26% of the core, nearly all of it for huge pages. Nodes needed that memory because they delivered in bursts: later incarnations and later slots overtook the oldest
messages, up to 13,000 waited, and streams then read them from disk again. Once that was fixed, a run with 3.5 s of CPU time still took 4.6 s. By calculation, the limit was then the relays' reply pools of an eighth of their uplinks.

## Each change by itself

The rows with three values give the cost of switching off that change alone, side by side. Differences below 1 µs are noise.

| Change | Gain, µs per message | Gain, MB |
|---|---|---|
| A sender's earlier incarnations are fetched first | 2.3, 1.7, 1.8 | 23, 33, 34 |
| Refused slots are retried within 40 ms, the most refused first | 0.3, 0.0, 1.5 | 15, 35, 20 |
| Confirming queries ignore the CPU delay | 2.6, 0.2, -1.5 | 2, -7, 22 |
| A batch is committed at 1 MiB | 1.1, 0.5, 0.0 | 15, 5, 14 |
| 4,096 closed entries in bulk mode | 1.1, -0.2, -1.8 | 24, 24, 23 |
| No new huge pages during a large backlog | 0.0, 2.0, 1.3; earlier 3.5 and 2.9 | 0, 27, 8 |
| Recovery ends without the CPU delay, and two repeated calculations are skipped | 0.4, 0.6, 2.0 together | |
| No CPU jitter entropy in the TLS library | 1.1, from one profile | |
| A segment's table is written without copies | Not measured alone | |
| Reply pools of a sample below 48 add up to six uplinks | In three alternating runs, the last node was ready after 5.2, 4.9 and 4.9 s instead of 6.0, 5.8 and 5.2 | |

Small pages may be slower on a host whose page faults are cheap; that was not measured. Neither was the effect of the larger pools on latency under a flood in small networks, apart from the adversary tests.

No gain, in one to three runs each: stream chunks of 96 KiB, no purging in the allocator, and one codegen unit per crate. A fetch window of 400 gained 0 to 3 µs, but would limit distant links.

## Roofline

One profile on the loaded machine, before the huge page change. The unavoidable parts were measured in that profile, so they include its cache misses.

| Part | µs per message |
|---|---|
| Batched signature | 3.5 |
| BLAKE3 | 2.8 |
| Receiving and decrypting | 2.4 |
| Checksums and the write | 2.0 |
| Base64, TLS and TCP for one stream | 3.7 |
| **Roofline** | **14.4** |
| Page faults | 10.4 |
| Table, rules, fetcher, transport, copies and allocator on the engine thread | 12.2 |
| Indexes, records and the rest of the other threads | 6.2 |
| Total | 43.2 |

The final build takes 29 to 38 µs. No function exceeds 4%. The remaining large step is a path for backlog messages that bypasses the table; it was not built.

## Microbenchmarks at 7e5c255 and 59b7380

They had looked 15 to 20% slower. Both builds ran at once on one core, three times, and were compared by CPU time.

The transport's figures per frame and per MB were within 4%, apart from a few single values in both directions. Only the plain socket's receiving cost at MTU 60,000 was higher each time, by 18 to 30%; that was not traced.

The store's disk thread really is slower: 10.9, 9.4 and 11.0 µs per message against 10.1, 8.6 and 10.1. A profile points to the lookups in the sorted buckets of open versions. Four attempts did not recover it:
checking a bucket's ends first (kept, for long backlogs), guessing the index from `seq`, keeping empty buckets (70d3406, reverted), and a plain hash map (0.15 µs). The 0.8 µs are under 1% of a delivery.
