# Memory of undecided versions

**Problem.** A fifth of 3,000 members could leave 1.6 million undecided messages at a node. Compaction freed a chain's tallies and headers only after 5 s without a delivery, so a sender that
released one message every few seconds avoided it. One vote for its tip then allocated 512 bytes per version ([M11](bug-M11-resource-bounds.md)).

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| One end per voter and chain, instead of bitmaps per version | It replaces the vote path, and is no bound: each run between two holes needs its own ends |
| Keep a slow chain compacted | An honest hub that has stalled would then advance by one message per query |
| Lend a fixed pool to one chain at a time | Hostile and recovering chains look alike until their turn, so a hub would wait behind 600 of them |
| A tally for every 32nd version | The rules need a count for each version, so evaluation changes too |
| An equal share for all versions | 109 tallies would throttle a healthy hub |
| Share only among versions that have lagged for 5 s, and add one per recent delivery | Chosen. A healthy chain is untouched, and a stalled one doubles its rate with each query |

A version stores the distance to the ancestor that counts its votes, not that position, so a delivery needs no pass over the chain.

**Measurement.** The ignored tests in `tests/binding/memory.rs` run one engine with a store on disk and mimalloc, without the transport. 600 senders fill their windows, each delivers one message per 3 s,
and 100 voters echo the tips. Each figure is the peak resident size in MB of one run, then that including a restart.

| State | Open messages | No links | With links | Every second message withheld | 16 links, one message withheld |
|---|---|---|---|---|---|
| Release 0.6.0's compaction | 1.28 million | 1,221, 1,274 | 16 links: 1,318, 1,317 | 379, 662 | |
| Shared tallies | 1.28 million | 449, 510 | 16 links: 573, 624 | | |
| Smaller windows, all senders hubs, no headers kept at a start; message format 2 | 0.93 million | 383, 422 | 64 links: 577, 620 | 268, 268 | 485, 540 |
| Headers bounded in bytes, and prefetched only if decided | 0.93 million | 345, 390 | 64 links, 177 echoes: 433, 433 | 239, 236 | 423, 423 |

In the last row, the test also returns the allocator's free pages before the restart. With full claim limits too, its 433 MB became 590, which led to [memory-pools](memory-pools.md).

**Wrong guesses.** We expected the tallies to be the whole problem. A heap profile found three more causes.

- A start loaded the header of every message without a vote: 470 MB for 647,000 messages.
- Each delivery prefetched 64 headers of its chain, decided or not: 130 MB with 64 links.
- An open message costs 190 bytes in the engine and the store without any tally. The default echo window at 3,000 members therefore fell from 2,166 to 1,024. A sender uses half of it instead of a quarter, so it keeps 512 in flight, and a lagging receiver has less slack.

By reading, a header that had once waited for a link was never freed. It now is, once it is echoed.
The first measurements were 180 MB too high, because the test did not run the store's maintenance, and so each checkpoint listed every version.

**Cost.** `bench-node --mtu 60000` with the shared tallies, and release 0.6.0 at the same time on a busy machine, four times: 103 to 115 against 106 to 112 µs per delivery.
Three alternating runs before that gave 118 to 133 against 107 to 116, but the disk and HTTP threads, whose code was equal, differed as much. A hub's recovery under this attack was tested only in rounds of queries, not timed.
