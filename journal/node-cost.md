# What a node costs

**Problem.** On shared hosts a node gets a third of a core, and one starved node sets the p99. A voter must need at most 0.75 of
the CPU time of ddf6299 in `bench-node`, with a goal of 0.5.

**Result.** Release 0.9.0 needs **1.17 times** the CPU of ddf6299 without AVX-512, after 1.24 in release 0.8.0, so **the requirement is missed**.
[A node that follows](starved-follower.md) needs 0.7 times. The next requirement was 0.8 of release 0.9.0 (5ae992d6). A voter now needs about **0.9** of that, so it is **missed** too.

## After release 0.9.0

`nuhaven-harness bench-node --nodes 3000 --duration 14 --seed 7` with the log in memory; plain release builds, each with its own harness; µs per delivery. Four cores of a 32-core AMD EPYC virtual machine
(family 26, AVX-512) whose other cores were fully loaded. Steal was at most 0.1%, yet the same binary takes 150 to 280 µs there, depending on its neighbors. Runs at the same time differ by about 2%, so **those rows are the result**.
Every run delivered every message.

| Setting | 5ae992d6 | cea970f4 | Ratio |
|---|---|---|---|
| 2,000/s, MTU 1,500, at the same time | 170, 157, 169 | 160, 143, 146 | **0.94, 0.91, 0.86** |
| The same, alternating; the load on these cores differed between runs | 150, 166, 172 | 134, 143, 131 | 0.89, 0.86, 0.76 |
| The same, at the same time, both with the harness of 5ae992d6, whose peers keep batches of 20 ms | 156 | 140 | 0.90 |
| MTU 60,000, at the same time | 138, 149, 167 | 134, 136, 159 | 0.97, 0.91, 0.95 |
| 500/s, MTU 1,500, at the same time | 346, 342, 378 | 283, 308, 334 | 0.82, 0.90, 0.88 |

### Four batches per vote frame

The default batch interval is a quarter of the default vote interval, and at least 20 ms: 31 ms with a full sample, and unchanged up to a sample of 204. Each batch starts with cold caches, and sends a packet to every partner.
The socket's headroom went from 8 to 6 read intervals, or a node at peak would read twice per batch. These are single pairs at the same time:

| Change | Before | After | Result |
|---|---|---|---|
| 31 ms instead of 20 | 204 | 189 | Kept |
| With the headroom of 6 too; 134 against 118 wake-ups per second | 203 | 185 | Kept. It adds about 15 ms to the benchmark's p99 of 745; a large network was not measured |
| Votes counted once per frame instead of twice; two pairs | 175, 177 | 175, 176 | Rejected: it added 26 and 117 ms to the p99 |
| A first allocation of 512 bytes for a unit's shards | 0.8% of the samples in `realloc` | 0.4% | Rejected: each undecoded unit would be charged twice as much memory |

### What stands in the way

Shares of a voter's samples at 67b73a1f, in percent. At 2,000/s the largest function, `memmove`, has 3.5%, and no line of the project's code has 1%. Most samples follow a load of state per peer, chain or unit.

| Part | 2,000/s, batches of 20 ms | 500/s, batches of 31 ms |
|---|---|---|
| Kernel, sending votes; everything else; of both, delivery on loopback | 7.3; 7.9; 5.7 | 13.8; 9.5; 9.0 |
| Kernel, receiving | 4.4 | 6.4 |
| Applying frames; counting | 11.9; 4.5 | 9.7; 1.6 |
| Storing shards; decoding and hashing units; checking offers | 3.9; 4.1; 1.6 | 2.4; 2.4; 1.0 |
| Signatures | 4.1 | 3.2 |
| Rules | 4.8 | 2.7 |
| Disk thread; HTTP thread | 7.8; 3.6 | 5.4; 4.9 |
| The allocator, over all parts | 5.1 | 3.9 |
| `StreamTimes::record_frame`, which the proof of being current has added | 0.3 | 0.5 |

**At 500/s a node takes about half of the CPU of 2,000/s**, because 4,096 vote packets per second in each direction are a fixed cost. Only a longer vote interval or a smaller sample reduces that, and both cost latency or safety.

Estimated from the profile, and not built: dropping the second root's copy of an offer before it is hashed (0.7%), decrypting in the receive buffer (under 0.7%, since the copy's cache misses would move to the cipher),
no scan of all chains in `measure_backlog` (0.4%), and vector code for the steps of frames (2 to 3%). Fat LTO stays in the `dist` profile.

**Wrong guesses.** That counting costs per pass rather than per vote: half as many passes saved 1%. That the heap had lost its huge pages: 96% of it has them. That three benchmarks fit on four cores: their nodes stopped voting.

## Release 0.9.0

`nuhaven-harness bench-node --nodes N --rate 2000 --duration 20`, and 16 s below 3,000 members; release profile; µs per delivery. An otherwise idle 32-core AMD EPYC virtual machine without AVX-512.
The commits alternated three times. The settings of each run ran at once: eight for ddf6299 and eleven for this release, which may count against it. Every run delivered every message, and no node stopped voting.

| Members, setting | ddf6299 | 0.9.0 | Ratio of medians |
|---|---|---|---|
| 3,000, MTU 1,500; twice per run | 121, 127, 123; 121, 127, 122 | 142, 137, 149; 140, 143, 149 | **1.17** |
| 3,000, MTU 60,000 | 118, 124, 120 | 139, 134, 144 | 1.17 |
| 3,000, `--batch-interval-ms 31` | 120, 122, 121 | 133, 132, 139 | 1.10 |
| 1,000 | 104, 107, 106 | 121, 115, 126 | 1.15 |
| 512 | 102, 104, 100 | 121, 128, 129 | 1.27 |
| 200 | 88, 87, 84 | 103, 105, 104 | 1.19 |
| 50 | 72, 75, 72 | 101, 102, 99 | 1.41 |

At 200 and 1,000 members the measured node sent a half or less of its usual packets, for a reason that was not traced, so those figures may be too low.
At 3,000 members it receives 17,400 packets per second and sends 15,000, or 7,300 and 7,200 at MTU 60,000. Its peak resident memory is 128 to 131 MB.

**With AVX-512** there is one valid pair, on a machine at a load of 120: 204 against 168 µs, or 1.22. In two more pairs both nodes stopped voting. **The cost under attack was not measured.**

| Share of a voter's samples without AVX-512, % | 0.8.0 | 0.9.0 |
|---|---|---|
| Signatures | 24.7 | 16.8 |
| Vote frames: decoding, binding, counting and encoding | 15.4 | 17.4 |
| Sending, of which in the kernel | 17.5, 12.5 | 19.4, 12.9 |
| Receiving, of which in the kernel and for storing shards | 16.1, 3.7, 3.9 | 18.3, 4.5, 3.9 |
| Decoding units, of which their multiplication tables | 5.0, 1.5 | 4.1, under 0.4 |
| Log and client stream | 8.3 | 9.1 |

### Offers are verified at random

Signatures were a quarter of a voter without AVX-512, and the offers' were 44% of them. Earlier profiles, all with AVX-512, had hidden that.
A member that is no root now verifies an offer with a probability of its cost over 32 KiB. With the trial of shards, which a voter does not use, that took it from 136, 137, 156 and 153 µs to 129, 131, 136, 132, 140 and 142, or about 7%.
The ranges touch, and the profiles above give 9%.

| Risk | Bound |
|---|---|
| A root forges offers | It can expect 32 KiB of them per ban and member. One invalid offer drops the unverified ones of its batch |
| Forgeries use an honest sender's credit | Every offer is verified once the sender has used half of it |
| An honest root passes on a forgery | Roots verify every offer |
| A forged unit gets its alleged sender banned | No ban rests on an unverified offer. A sender of false small units is therefore banned later |

Every message's own signature is still verified. Rejected: verifying an offer only if its unit fails, which lets a root forge all that it can send in that time; and 64-bit weights in the batch, which save 2.5% by calculation and change its bound.

### Smaller changes, and what was left

- **The code's multiplication tables are computed once.** Without GFNI, the library computed 32 products for each coefficient of each unit. That was 1.5% in the profile, and is within the noise of the total.
- **The node sends while it reads a long socket queue**, or a starved one loses its pacer's credit. This was not measured.
- **A batch interval of 31 ms** saves 7%. It is not the default, because its latency was not measured in a large network.
- **Not built: shards that refer to their packets.** Storing them stalls on cold writes, but is only 4% of a voter, and one shard would keep a whole packet in memory.

No further change in this design reaches 0.75. Vote frames and their packets are about a third of a voter, so that takes a longer vote interval or a smaller sample.

## Release 0.8.0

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

A node with 60% of the CPU that it needed stopped voting, and still fell behind. That has [its own entry](starved-follower.md).

## What stood in the way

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
