# What a node costs

**Problem.** On shared hosts a node gets a third of a core, and one starved node sets the p99. A voter must need at most 0.75 of
the CPU time of ddf6299 in `bench-node`, with a goal of 0.5.

## Method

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
