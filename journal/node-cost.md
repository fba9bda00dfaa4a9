# What a node costs

**Problem.** On shared hosts a node gets a third of a core, and one starved node sets the p99. A voter must need at most 0.75 of
the CPU time of ddf6299 in `bench-node`, with a goal of 0.5.

**Result.** With coded stripes, a node needs **1.24 times** the CPU of ddf6299 without AVX-512, so **the requirement is missed**.
Votes and rules take 30% less time in a replay. In the whole node these changes save about 5%, which is within the noise.

## The whole node

`nuhaven-harness bench-node --nodes 3000 --rate 2000 --duration 20`, release profile, in µs per delivery. An otherwise idle 32-core AMD EPYC
virtual machine (family 25) **without AVX-512**. The two commits alternated three times, and the five settings of each run ran at once.
The first two settings ran twice in each, and a semicolon separates those. Every run in the first table delivered every message.

| Setting | ddf6299 | Stripes and these changes | Ratio of medians |
|---|---|---|---|
| MTU 1,500 | 122, 127, 124; 121, 127, 123 | 166, 147, 154; 166, 149, 157 | 1.24; 1.28 |
| MTU 60,000 | 119, 125, 123; 117, 125, 123 | 161, 147, 156; 162, 145, 150 | 1.27; 1.22 |
| MTU 1,500, `--batch-interval-ms 31` | 116, 122, 119 | 153, 136, 143 | 1.20 |
| Packets/s in and out, MTU 1,500 | 11,800, 11,200 | 17,300, 14,900 | |
| Packets/s in and out, MTU 60,000 | 5,400, 5,200 | 7,300, 7,000 | |
| Peak resident memory, MB | 97 to 101 | 119 to 139 | |

The longer batch interval saves 7%, and adds 15 ms to the p99 of 744. A second series, on another such machine, isolates these changes:

| Setting | Stripes alone | With these changes |
|---|---|---|
| MTU 1,500 | 161, 169, 179; 164, 174, 182 | 165, 142, 174; 159, 151, 170 |
| MTU 60,000 | 163, 165, 180 | 156, 147, 167 |
| `--cpu-limit 0.3`, p99 in ms | 876, 1,077, 1,206 | 831, 813, 1,134 |
| `--cpu-limit 0.2`, p99 in ms | no result in 64 s, 31,049, no result in 64 s | 30,101, 12,826, no result in 64 s |

**A node with 60% of the CPU that it needs misses its 2 s by far.** It stops voting and still falls behind; the cause was not traced.
Not measured: the ratio with AVX-512, the cost under attack, and the two gossip libraries.

## What stands in the way

Shares of the engine thread in all samples of the node, in percent, on the loaded machine below, which has AVX-512. The run with stripes was
following for most of the time and had the endless fence (see below), so it understates votes and packets.

| Part | Trees, before these changes | Stripes, before the hints for shards |
|---|---|---|
| Votes and rules | 35 | 17 |
| Kernel | 18 | 14 |
| Signatures, without handshakes | 5 | 9 |
| BLAKE3 | 2 | 4 |
| Looking up and storing shards; decoding | | 8; 2.5 |
| Copies and the allocator | 7 | 12 |

- A node checks about 3,600 signatures per second instead of 2,000, because each unit has its own. Without AVX-512 each takes about 18 µs
  ([signature-verification.md](signature-verification.md)), so by calculation the offers add 14 µs per delivery. One signature for a unit and its last message would remove that, at the price of a message format that depends on the code.
- Each payload byte is decrypted 1.45 times, and copied to a packet, its unit, the decoded content and the log.
- With trees, no function had over 5% of the samples. What remains needs fewer frames, signatures and batches, not faster loops.

## Method of the replay

A 32-core AMD EPYC virtual machine (family 25, AVX-512) without performance counters, at a load average of 20 to 115. There
`bench-node` took 200 to 250 µs per delivery at ddf6299, and fell into following in several runs, so it could compare nothing.

The changes were therefore timed with a replay, which is not in the tree. It passes 10 s of the benchmark's frames and headers
(3,000 members, 511 voters, 2,000 messages/s, 744 bytes per frame) to `Subscriptions`, `Binder` and `Broadcast`, overwrites the caches
before each batch, and times the last 5 s. Variants ran at the same time. Results still vary by 20%, so **a gain under 4 µs
is within the noise**. These are µs per delivery on the loaded machine, about 2.5 times those of an idle one.

## Each change by itself

Each row adds one change to the row above, and compares the two in the same runs.

| Change | Before | After |
|---|---|---|
| Rows of voters by slot and kind, a ring per sender instead of the hash of keys, tallies by plane, 16-bit tags in one vector multiplication, a dense table of recorded updates, staged prefetches. Not timed separately | 78, 60, 56 | 59, 51, 55 |
| Sequences decoded by bytes and in 16-bit vectors; prefetches in the rules | 59, 51 | 58, 50 |
| Prefetches of hash buckets, and of the chains before counting | 56, 66 | 47, 60 |
| The rows of 64 voters in one array | 52, 52, 59 | 48, 50, 55 |
| Tips by voter instead of by group of voters, prefetched one frame ahead | 46, 58, 58 | 54, 57, 59 |
| Prefetches into the second-level cache, and loads instead of long runs of prefetches (against the rows in one array) | 48, 49, 50 | 51, 51, 59 |
| The pending senders are loaded too | 38, 44, 47 | 39, 41, 43 |
| **All** | 55, 59, 60 | **39, 41, 43** |

The pair with the second-level cache was disturbed: its unchanged phases took 15 to 30% longer too. Its frames took 29 µs against 30.
In the last runs, frames went from 33 to 25 µs, counting from 11 to 7, and the rules from 8 to 5. The wire format of steps is unchanged.

The cache hints for shards and decoded messages came last, and were not timed alone. Before them, looking up the units of shards
had 8% of the node's samples.

## What the time is

- **Every batch starts with cold caches.** After a sleep of 60 ms, a dependent load took 150 to 470 ns, and an overlapped one 10 to 30 ns.
  A working set above about 1 MB stayed in no cache.
- **This processor drops prefetches.** After 64 consecutive lines were prefetched and 2 µs had passed, a load of one took 94 ns with
  `prefetcht0`, 13 with `prefetcht1`, 2 after real loads, and 153 without any. Up to 16 lines, all were equal. The engine and the
  transport had used only `prefetcht0`, in runs of up to hundreds of lines. Even `prefetcht1` left a voter's 47 lines of tips cold, so data that is needed at once is now loaded.
- **The rest is instructions.** With the first change, callgrind counted 185,000 per delivery in the replay, for about 1,100 steps.

## What failed, and wrong guesses

- **That one fused loop with two loads per step would halve the steps.** It took 16 ns per step, as before, and 45% of that in the write to a row
  with a cache line of its own. Store bypass and aliasing of stores were suspected, and a C loop showed neither.
- **That decoding is bound by its instructions.** Fewer instructions per step gained 1 µs. Its lists were not in the cache.
- **Tips by voter** were slower until their prefetch became a load.
- **The benchmark measured a fence that never ended.** Only the members with a role existed, so the node tried handshakes with 2,000 absent ones,
  for 4 to 5% of its samples. All members now answer the fence before the workload starts.
- **Offers without repair** were planned, to save their reports. Roots that last for an epoch already fill whole datagrams, and unequal ones would lose segmentation offload. Not built.

Estimated and not built: one list of open senders instead of two (2% of a node), transposed bitmaps for ready and commit steps (3%), and smaller frames.
