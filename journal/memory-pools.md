# Pools for unbound votes and large headers

**Problem.** Full echo windows took 433 MB at 3,000 members, and 590 MB once 100 voters also filled their limits of claims and unknown ids ([lagging-versions](lagging-versions.md)).
The target is 512 MB, including the transport. Reading the binder and a heap profile showed four more causes, which that test did not reach.

| Cause | Size | Fix |
|---|---|---|
| Claims in active chains had no limit, and hostile senders can make honest voters fill them | 9,600 chains with 512 claims of 64 bytes: 315 MB, calculated | All claims share 56 MiB |
| Honest voters can be made to fill their queues of unknown ids too | About 170 MB, calculated | All queues share 131,072 ids |
| A sender's list of claimed chains never shrank | Up to 50 MB per sender, calculated | It shrinks in each cleanup |
| A start queued every open version, and the queues kept their capacity | 59 MB in the profile | They shrink in each cleanup |

Headers were also freed only after 5 s, which at 64 links is about 75 MB, by calculation. Those above 512 bytes now share 13 MB from their first cleanup. Small ones are exempt, because a healthy hub
would otherwise read most of its headers again while 600 senders hold its share at 22 KB.

## Which claims to evict

| Option | Verdict, by reasoning |
|---|---|
| Lower limits per voter | Rejected. A returning node needs one claim per sender from each voter, also without an attack |
| A reserve per voter and a common pool, without eviction | Rejected. Attackers take the pool first, which leaves the lower limits |
| Evict the chains with the fewest claimants | Rejected. Every honest chain begins with one, and hostile voters can all name the same |
| Pack a claim into 32 bytes | Not built. It is no bound, costs time in each vote, and long tags would need a second layout |
| Max-min shares by voter; within one, commits, one claim per sender, readies, echoes | Chosen. Without the order, echoes that hostile senders induce would displace an honest voter's commits |

The limits per voter stay, so that a few voters in a small roster cannot take the whole pool. Three details matter.

- A claim remembers a tag that did not match, and the tag margin assumes one attempt per vote. Eviction moves that into one bitmap per sender. A map by chain would have grown with the incarnations.
- After an eviction a list grows by four claims. With doubling, one claim could allocate 16 KB, and 500 claims would force the next pass over the pool.
- A stalled chain of a sender that has lost claims queries the whole sample at any index, not only at the first.

**Cost.** If all 512 voters are ahead in all 3,000 chains, about half of their claims fit. All retain the same chains, and the node requests their streams again every 2 s until the rest fits. That case was tested in the binder, not timed.
A committee of 128 fits, also beside the attack.

`bench-node --nodes 3000 --rate 1000 --mtu 60000`, with both versions at the same time on a busy machine, eight times: the engine thread took 129 to 169 µs per delivery (mean 144), against 138 to 155 (mean 146) before.
The CPU time of evictions under attack was not measured.

## Result

The sum of all limits was then 750 MB; [memory-budget](memory-budget.md) lowered it. The run that took 590 MB now takes 468 MB. The changes were not measured separately at full size.
With chains of 60 messages, the pools together lower the peak from 327 to 237 MB (one run each).

With a real endpoint whose buffers are full, the peak is 549 to 578 MB, so **the target is still missed**. The endpoint alone adds 125 to 131 MB in three runs, where its limits sum to 119.

| Further option | Gain | Why not |
|---|---|---|
| No huge pages, or no purge delay in mimalloc | 27 and 29 MB with short chains, one run each | Huge pages save 4% of the CPU |
| Counters behind the tally's pointer | 19 MB, calculated | One more cache miss per counted version |
| No `prev_id` in a version that follows its predecessor | 24 MB, calculated | A sender that names other predecessors would cost more than now |
| Free the recent headers of chains that lag | Only in the test | Senders that fill their windows one after another have no lagging version yet |
| Refuse messages of lagging senders above a total | About 130 MB, calculated | An honest sender's abandoned messages lag for days, and would block it |
| Smaller send buffers | 17 MB | At 48 MiB, [honest packets were lost](memory-bounds.md#lower-limits) |
| Keep lagging versions only on disk, in the engine and the store | Up to 190 MB | The only one that is enough for the measured runs. Each rule that scans a chain would have to wait for lookups; not built |

**Wrong guesses.** We expected the heap to peak under the attack, but the profile put the peak in the restart, at 342 against 333 MB. The test of the endpoint first asserted its calculated 119 MB, which omits the allocator.
