# CPU per delivery with votes by chain

**Problem.** A voter must need at most 0.75 of the CPU time of 15639e2, and no attack may add over 20%. The rebuilt engine
started at 1.18 in `nuhaven-harness bench-node`, with about 40% of its samples in decoding, binding and counting votes.

**Result.** The changes save 10 µs of 98. The ratio is 0.95 to 1.06, so **the requirement is missed**. `flood` adds 22 to 29%,
which is a miss too. Vote bytes are at 0.71.

## Method

Two 32-core virtual machines without performance counters, and the release profile: a shared Xeon with AVX-512, and an otherwise
idle AMD EPYC without AVX-512 IFMA. No switch disables AVX-512, so its effect alone is not measured. Differences below 5 µs are
noise. Every `bench-node` run without a CPU limit delivered every message.

## Against 15639e2

EPYC, alternating, default settings of each commit, three runs.

| Measure | 15639e2 | 518e1fc | Ratio of medians |
|---|---|---|---|
| `bench-node`, µs per delivery | 116, 115, 118 | 115, 119, 108 | 0.99 |
| The same on an earlier machine, with the code of 525e3c1 | 112, 120, 97 | 122, 107, 104 | 0.95 |
| Vote MB/s, in and out | 4.01, 4.27 | 2.83, 2.84 | 0.71, 0.66 |
| Packets/s in | 11,190 | 11,790 | 1.05 |
| Packets/s out | 5,820 | 11,160 | |
| Payload MB/s out | 2.1 | 9.2 | |
| `run --nodes 4 --rate 2000 --duration 4`, µs per delivery | 106, 71, 87 | 96, 81, 92 | 1.07 |

The relay load of the old node varies between runs: in some it sends 14 MB/s in 14,500 packets/s, as in the first two of the second row.

## Each change by itself

Xeon, `bench-node --duration 16`, all rows at the same time. Each row adds to the one above. The gain is the median difference.

| Commit | Change | µs per delivery | Gain |
|---|---|---|---|
| be27c95 | | 100, 97, 98 | |
| df11d8c, 8044d5c | Look up steps by key; count a chain in one pass; bind a chain's claims together. Not timed separately | 95, 95, 88 | 5 |
| fd010ca, 33c735c | BMI2 decoding; the tips of 16 voters in one cache line; prefetched frames and tallies | 92, 86, 82 | 6 |
| 525e3c1 | No reloads in the step loops; 32-bit membership words | 88, 90, 86 | none |
| 15639e2 | For comparison | 82, 86, 83 | |

**A vote interval that grows with messages** (2a6ed3a). Four senders at 2,000 messages/s counted as a light load.
Xeon, `run --nodes 4 --rate 2000 --duration 6`, alternating. The last row includes the changes above.

| Variant | µs per delivery | Syncs of all nodes | p50 ms | p99 ms |
|---|---|---|---|---|
| 15639e2 | 58, 64, 58 | 1,490 | 118 to 165 | 166 to 215 |
| By chains | 80, 85, 81 | 3,020 | 60 to 63 | 74 to 118 |
| By chains and messages | 64, 70, 68 | 1,280 | 115 to 118 | 164 to 223 |

It saves 15 µs and doubles the latency of a small, busy network. A further message counts a tenth as much as a chain, so that a
few synchronous clients keep a short interval. That weight was calculated, not tuned.

## Attacks

EPYC, 518e1fc, `run --nodes 30 --rate 2000 --duration 5 --byzantine 0.2`. Not measured at full size.

| Behavior | CPU per honest node, % | Growth | µs per delivery |
|---|---|---|---|
| `silent` | 14.7, 14.4, 14.8 | | 78, 77, 79 |
| `flood` | 17.9, 18.7, 18.1 | 22, 29, 22% | 96, 100, 97 |
| `mixed`, whose attackers add a third to the deliveries | 16.9, 17.0, 16.0 | 15, 18, 8% | 68, 68, 64 |

In profiles of the first 55 s of a 100-node `mixed` simulation, counting fell from 5.3% to under 3.2% of the samples. Searching for
slots in chains with holes only fell from 4.9% to 4.3%; it needs an index by slot. `get_signed_end` and `update_roots` were not
among the 32 largest functions before they were shortened. Under `flood`, the point doublings that each signature sum needs are
the engine's largest function (4.4%), which suggests many small batches or bisections.

## Network size

Xeon, the code of 525e3c1, `bench-node --nodes N`.

| Members | 300 | 1,000 | 3,000 | 5,000 |
|---|---|---|---|---|
| µs per delivery | 60, 55, 62 | 71, 64, 70 | 80, 77, 88 | 92, 90, 97 |
| Vote MB/s in | 0.83 | 1.56 | 2.84 | 3.88 |
| Packets/s in | 9,700 | 10,940 | 11,780 | 12,580 |

`bench-node` shows no steady follower at that commit. With `--cpu-limit 0.12` the node delivered everything, at 88 µs and a p99 of
8.4 s. With 0.1, which is 60% of a voter's need, it delivered 59% and 38%. The second run had, per second, 1,684 vote queries,
345 probes, 65 frame requests, 42 handshakes, 2,010 dropped datagrams and 1.6 syncs. The limiter's signals add kernel time.

## What remains

Xeon, both profiled at the same time, grouped by function name.

| µs per delivery | 15639e2 | 525e3c1 |
|---|---|---|
| Votes | 18.8 | 25.3 |
| Kernel | 15.7 | 16.4 |
| Signatures and hashes | 9.4 | 10.9 |
| Transport and encryption | 8.6 | 7.5 |
| Rules and the rest of the engine | 14.0 | 5.3 |
| Allocation and copies | 8.0 | 7.3 |
| Log | 3.5 | 3.3 |
| Other | 8.0 | 7.2 |

The requirement leaves 7 µs for votes if nothing else changes. A delivery takes about 900 steps and 600 tags, each handled by
scalar code: decoding 6.8 µs, tips and chain entries 3.3, tags 3.0, lookups 2.7. The next designs to try are vector code over
the steps, or a frame format that is counted as bitmaps.

## What failed, and wrong guesses

- **Dropping the prefetch of a voter's tips.** Tight loops were expected to overlap their cache misses. The functions that read
  tips took 10% of the samples, until voters shared cache lines.
- **BMI2, and codes in a register.** Decoding had 7.4% of the samples before and after. Its time is spread over many passes per step.
- **That the idempotency key lookup and the ranking of peers are costly.** The first has 0.3% of the samples. The second runs only when a pull is due.
- **That a small network cost three times as much as before.** Run alternately, the ratio was 1.38.
- **Ready and commit votes as bitmaps over recent tips** (branch `cpu-bench`, a860781, whose copy of this file has the details). In simultaneous
  pairs on the Xeon it took 78, 88 and 84 µs against 87, 94 and 91 for 15639e2. It is not merged: one gap test fails with it, and it was not fuzzed.
