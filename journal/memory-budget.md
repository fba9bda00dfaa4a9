# Fitting the sum of all limits into 512 MB

**Problem.** After [memory-pools](memory-pools.md), 600 hostile members of 3,000 reached 578 MB in a test, and the limits summed to 750 MB. Each limit was sized for honest traffic without an attack,
so lowering any of them for good would have cost honest members something every day. Most changes below therefore act only on a node that is already full.

| Change | Gain, MB | Cost for honest members |
|---|---|---|
| Above 65,536 open versions, a key gets 5/8 of its echo window | 53, calculated | A sender uses only half. A receiver that lags has less slack, and a key with over 5/8 of abandoned messages is blocked during the attack |
| Hubs share 165,000 instead of 325,000 additional messages | 33, calculated | Each of 30 hubs among 3,000 members has 3,262 messages in flight, as in release 0.6.0, instead of 5,928 |
| One pool of 32,768 tallies and headers for lagging and recent versions, a compaction after each 8 MB, and 8 MB of large headers | 102, calculated | Above 24,576 recent versions, chains need queries |
| Claims and unknown ids shrink to what open versions leave of 134 MB | 57, calculated | Under full windows, a returning node keeps its committee's claims in 1,000 chains per stream instead of 3,000 |
| Deferred queries share a pool | 11, calculated | Above 64 waiting peers, each has fewer than four full queries |
| Above 256 MB, no new huge pages and no purge delay | See below | Page faults in a large process; their CPU time was not measured |

The old bound of recent tallies, "7 s of the budget", was wrong by reading: a chain got one tally per recent delivery, and delivering a stored backlog uses no budget. Headers that were read from the log again were not counted either.
Recent versions are scaled, not shared equally, because a hub needs tallies in proportion to its rate: an equal share beside 600 senders is 40.

## The allocator

The test with 16 links, one withheld message per sender and a full endpoint, one run each. The first five rows had larger pools than the last, by about 15 MB.

| mimalloc | Peak, MB |
|---|---|
| Defaults | 421 |
| Purges of 64 KiB instead of 2 MiB | 419 |
| No huge pages | 391 |
| No purge delay | 372 |
| Neither | 348 |
| Neither, once the process is above 256 MB (chosen) | 358 |

Huge pages save 4% of the CPU ([cpu](cpu.md)), so a node of the usual size keeps them.

## Honest traffic

Simulated for 24 s against eb39fb9, once each. 30 honest nodes at 2,000 messages/s ended in the same state hash. 15 nodes at 1,000 messages/s under `flood-hub` had a p99 of 288 ms with both.

## Rejected, by reasoning

| Option | Why not |
|---|---|
| A default window of 512 | One member could publish about 350 messages/s on an idle network, against a goal of 1,000 |
| Half of the window as the guarantee | A sender that has abandoned one full send window would be blocked |
| Refuse only senders whose messages lag | Senders that fill their windows within 5 s have none that lag |
| A boxed `prev_id`, only where a version does not follow its predecessor | 14 MB, but an allocation per delivery, and holes would have to count toward the window |
| A boxed tally | 13 MB more, and a second cache miss per counted vote |
| 16 MiB instead of 32 for messages that wait for the disk | A catch-up has used 17, and hostile members cannot stall the disk |
| Count older roster versions toward the window | An honest sender's originals would block their own carriers |

**Wrong guesses.** We first halved the pool of unknown ids for good. Its test showed that honest voters then lose 57 of 150 ids beside hostile ones, so it now shrinks with the claims.
We also took the endpoint's 131 MB for live data. Without huge pages and the purge delay it adds 92.

**After the current state.** Its index raised the sum to 658 MB. Each sender's array of 168-byte entries doubled, so 600 senders could leave half of theirs unused. It now grows by an eighth, which gains 25 MB by calculation.
The other rows alone sum to 516 MB, so no change of that index reaches 512. The next candidates are its subjects (36 MB, but filters scan them) and the transport's send buffers (67 MB). Neither was tried.

**Open.** The [sum](../docs/bounds.md#memory) has no room for a stalled disk or a catch-up at the same time. Undecided messages with a ready vote accumulate over roster versions. Only keeping them on disk, in the engine and the store, would bound that.
Latency beside full windows was not measured, nor the CPU time of the additional compactions.
