# Memory that peers can cause

A model-labelled review of the engine and the transport, for 600 Byzantine members of 3,000. All sizes are calculated from
the limits, not measured.

| State | Before | Now |
|---|---|---|
| Reassembly buffers | 230 MB | 48 MiB; the slowest-filling sessions are evicted |
| Received messages that wait for the disk | 128 batches, about 1 GB in a fast catch-up | 48 MiB |
| Entries of admitted messages | 131,072 of up to 4 KB | 48 MiB, then 1.5 s of quota per sender: about 90 MB |
| Versions of one name, with linear lookups | about 48,000 | 3 unsigned per voter, and 16 signed that no voter stated |
| Echo-only messages in abandoned slots | in the log forever | discarded after 30 s |
| Incarnations per sender | 525,000 a year, scanned per probe and delivery | under 2,000 in the first year, summarized |

Unchanged: evictable entries 48 MiB, closed entries 32,768, vote cells 34 MB, unbound groups about 25 MB, claimed pulls 256
per peer (about 50 MB), a round's claims about 30 MB, 64 outstanding queries. Stall checks and query queues hold a few bytes
per recent entry. Several were [lowered later](#lower-limits).

Evicting the oldest partial packet was rejected: one small fragment reserves 96 KiB, so 500 datagrams would flush every honest
packet. To win by fill rate, an attacker must really send the bytes.

Discarding an echo is safe because the node can never echo in that slot again. A roster may list a retired key again, so the
echo rule also checks the rosters in between. A node that has voted ready pulls the payload, since echoers no longer keep it.

## Abandoned ready votes

A sender gets about half of the members to echo a chain, completes the echo threshold at a few victims with Byzantine echoes, and
supersedes the incarnation. The victims' entries stayed until the table's 262,144 were full.
`sender_leaves_a_bounded_number_of_ready_votes_and_no_entry` runs this attack: of 128 messages, 64 now leave a vote and none an entry.

| Option | Verdict |
|---|---|
| Drop the vote when the sample shows few readies | Rejected. Others have counted it, and the totality bound allows only 2% of the members to forget |
| Echo a superseded slot if it is popular, so that it completes | Rejected. Discarding an echo is safe only because no echo can follow |
| Postpone the echo of a fork while older slots are popular | Rejected. It depends on timing, and can split the echoes of an honest sender |
| No ready by echo once a key has one abandoned vote | Rejected. A few lost races would silence an honest sender |
| The same from 64 votes, and unload the entries | Chosen. Feedback is untouched, so consistency and totality are too |

The count is finite but not small. By echoes, 600 keys can leave 320 messages each at one node: 192,000 records of about 200 bytes in the engine
and the store, and their payloads in the log. A ready by feedback needs about 75 of the sample's 410 honest members to be ready, so an adversary that
knows the sample can multiply that by about six. These figures are calculated.

An entry that a new vote loads again is evictable; otherwise claims would refill the table. Entries with a commit vote or `feedback_threshold` readies
stay loaded, up to 4,096 abandoned versions, because their announcements load the others.

Feedback had no limit of its own. Any fixed one that an adversary can reach at over 2% of the members breaks totality for that key's messages:

| Limit | Verdict |
|---|---|
| 262,144 records in total | Rejected. 600 keys can reach it at every node |
| Evict the oldest record | Rejected, like dropping a vote above |
| A higher feedback threshold above some count | Rejected. It is no bound, and needs a new totality argument |
| Per key, three times what the sample's honest members can support | Chosen: 5,248 at full size, and 7,680 at 10 members |

A node with an unlucky sample needs about 56 instead of 75 honest readies, and victims also support each other. By estimate, not by proof, that gives 9 times
320 messages against the limit's 16 times. The limit therefore ends growth when the fault model is exceeded; it does not make the worst case small.
600 keys at the limit would take about 630 MB. A node at the limit still decides from commits and reports.

### Measured size

The 200 bytes were too low. A test program wrote a quarter of that worst case to a real log: 787,200 empty messages with a ready vote (one run, resident size, system allocator).

| State | Bytes per message | 600 keys at the limit, scaled |
|---|---|---|
| The store, with its cache | 168 | 530 MB |
| A map of the engine's type | 81 | 255 MB |
| The store at start-up, which loads every open header | 668, and more with links | 2.1 GB |

The store's example `abandoned_memory` then measured the whole worst case: 3,148,800 messages in a 2.4 GB log, a real engine and mimalloc.
Each row includes those above it. The log format is unchanged, and the first and last versions each opened the other's log.

| Change | Start-up peak, MB | Runs |
|---|---|---|
| None (1b01c4b) | 2,199 to 2,239 | 6 |
| Sorted buckets of 56-byte versions; checkpoints decoded without a list and compared in 16 MiB parts | 2,047 | 1 |
| Above 16,384 ready votes the store reads none of their headers, and the engine reads those that it loads | 617 | 1 |
| The engine keeps 8 bytes per version, and asks the store for ids and votes (154c018) | 362 to 370 | 4 |

| Other figures | Before | After |
|---|---|---|
| Resident after start-up, with `MIMALLOC_PURGE_DELAY=0` (one run) | 641 MB | 221 MB |
| Peak of the store alone while it writes the log (one run) | 576 MB | 395 MB |
| Peak with an unthrottled scrub, which reads each checkpoint whole | Hidden by start-up | 522 to 524 MB; 419 MB without the purge delay |
| Start-up time on a busy machine | 7 to 14 s | 1.5 to 2.9 s |
| Disk thread per message in the example `benchmark`, three alternating runs | 9.8 to 10.9 µs | 11.8 to 12.1 µs |

The CPU cost was not profiled. A bucket is an allocation, where the hash map held a slot's first version inline.

| Option | Verdict |
|---|---|
| Store runs of a chain as ranges | Rejected. Feedback needs no vote for `prev`, so the adversary chooses how dense the votes are. For the same reason, a bucket's key omits the incarnation |
| Truncated ids in memory | Rejected. A vote without a message has no record to read the id from once its segment is deleted, and each checkpoint needs all ids |
| The engine keeps only counts | Rejected. It saves 25 MB, but the engine could not tell whether it has counted a version |
| Write and read checkpoints as streams | Built later, with the next row |
| Move abandoned versions from the checkpoint to an index on disk | The only one that makes the state small. We expected it to need a new log format, but [it did not](#paging) |

Two mistakes. Retention now copies open messages in parts of 16,384 until none is left. The first bucket code refused every update of a slot inside the frontier,
so that loop never ended on a corrupted checkpoint; the store's damage test found it. Also, the format fixture pins the order of a checkpoint's versions, although no reader
depends on it. They are written from the highest slot so that the fixture stays unchanged.

### Paging

Ids alone are 100 MB, so no layout in memory leaves room for the other limits. But every checkpoint already holds all open versions, in two copies. Above 65,536 ready votes the store now writes
them sorted, and keeps one index entry with a checksum per 4 KB page. Later changes are an overlay in memory, and a segment closes when that has 196,609 of them. Peers' lookups go to the lookup thread.
A padded varint marks a sorted checkpoint, so the format is unchanged: the example built at 59b7380 and the new one each opened the other's worst-case log.

| `abandoned_memory`, MB | 59b7380, two runs | 70d3406, three runs | First start on a log of 59b7380, one run |
|---|---|---|---|
| Peak at start-up | 367 to 405 | 66 | 233 |
| Peak with an unthrottled scrub | 497 to 510 | 72 | 237 |
| Resident afterwards | 237 | 64 | 63 |
| Peak of the store alone while it writes the log, one run | 397 | 74 | |

| Option | Verdict |
|---|---|
| Only stream the checkpoints | Not enough: 220 MB stay |
| A margin of two instead of three in the limit per key | Rejected. It weakens the totality estimate, and saves a third |
| A separate file of paged votes | Rejected. It needs its own second copy or a rebuild at each start |

Costs: the extra checkpoints make the example's log 3.7 instead of 2.6 GiB, and retention reserves space for them. Memory no longer preserves a vote whose two copies are damaged.
The time that commits wait for a 360 MB checkpoint was not measured.

A mistake: the streamed block first got both frames after one fsync. The crash model test, run with paging from two votes, found a power loss that kept only the last frame, which `verify` reported as damage.
The last frame now has its own sector and fsync. 300 seeds pass, and so did 79 simulator tests in one run with paging from five votes.

## Send buffers

Totals per class with a minimum per peer allowed 640 MiB. In the mock network, 600 stalled peers that were sent 157 MB held 165 MB; now they hold at most 64 MiB.
The accounting was also wrong: one unreported fragment was charged 1.2 KB and kept its 64 KiB packet allocated.

| Eviction order | Verdict, by reasoning |
|---|---|
| Largest holder first | Rejected. An honest peer in catch-up holds more than each of 600 attackers |
| Longest without progress first | Rejected. An attacker reports one datagram every few milliseconds, more often than an honest peer |
| Oldest data first | Built first (3f2175e). The reply bursts of 600 members are 150 MB, which would evict every honest packet |
| The same, but never within an equal share | Chosen. Above its share, an honest peer can still lose packets during such a burst |

Counting a shared packet once would need a lookup by address per packet, and was not built. With address validation, `transport_cost` gave 674 and 715 µs per MB of large
pushes, against 549 and 618 before, and 6.8 and 8.6 µs per vote frame, against 6.1 and 8.3 (two runs each, on a busy machine).

## Address validation

| Option | Verdict |
|---|---|
| New challenge and response datagrams | Rejected. Released nodes would not answer |
| A handshake that goes only to the new address | Rejected. A responder keeps one fresh initiation, so a parallel one to the roster's addresses can leave a dead session |
| A report request after up to 2^24 skipped nonces | Chosen. The code that answers it is unchanged since 0.1.0. More bits would exhaust a key in a few address changes |
| A byte credit before validation | Rejected. Alternating between two addresses renews it |
| Trust resolved DNS names | Rejected. A member can point its name at the third party |

## Lower limits

The highest use at any node, from temporary counters in six runs at 2,000 messages/s on `wan`, each made once. Five were simulated: 50 nodes with mixed faults, 300 with crashes, 200 with mixed attacks, 30 with fsyncs of 200 ms,
and 30 with a burst of 10,000 messages/s. One had 50 real processes with mixed faults, and gave the transport's figures. Nothing was measured at 3,000 members.

| State | Highest use | Limit before | Now |
|---|---|---|---|
| Reassembly | 1.8 MiB | 48 MiB | 16 MiB |
| Send buffers | 11.2 MiB | 64 MiB | Unchanged. At 48 MiB, the test with 600 stalled peers lost 15 of 97 honest packets |
| Evictable entries | 12 MiB | 48 MiB | 28 MiB |
| Admitted entries | 6 MiB | 48 MiB, then 15 per sender | 16 MiB, then 15 per sender, or 6 with 64 links each |
| Closed entries | | 32,768, or 110 MB with 64 links each | Each counts once per 512 bytes of its header |
| Messages that wait for the disk | 8.9 MiB; 17 in another run, a catch-up on a shared core | 48 MiB | 32 MiB |
| The store's cache | Not measured | 48 MiB | 20 MiB, about 2.3 s of peak traffic |
| Pulls | 2,144 | 256 claimed per peer | 16 per peer above a total of 16,384 |
| Index of unbound groups | 8,423 | 262,144 | 131,072 |
| A round's claims | Not measured | About 50 MB, not the 30 above | 30 MB: a single claim gets no allocation |

## Sum of all limits

This sum is of an earlier engine. [Bounds](../docs/bounds.md#memory) has the current one.

For 3,000 members with default quotas. Calculated, except for the abandoned votes. It omits the allocator's overhead, clients' buffers, the outbox, and up to 45 MB of entries during a catch-up.
The overhead is not small: one catch-up with huge pages had 85 MB resident for 30 MB of live allocations. No run has combined all attacks.

| State | MB |
|---|---|
| Send buffers 67, reassembly 17, sessions with their gaps and parity groups 35 | 119 |
| Admitted entries 33, evictable 29, closed 25, vote cells 34 | 121 |
| Unbound groups 25 and their index 8, claimed pulls 11, a round's claims 30, queued pushes 7 | 81 |
| Messages that wait for the disk 34, the store's cache 21 | 55 |
| Delivery indexes 21, key filter 8, finished lookups 9, deferred requests 19 | 57 |
| A process with 600 keys at the limit of abandoned votes, at its peak | 72 |
| Total | 505 |

## Second audit

Model-labelled, by reading each collection field of the engine, the transport and the store.

| State | Finding |
|---|---|
| Urgent query queue | Handles of removed entries stayed until their turn. A per-sender limit would slow catch-up, which queues thousands of one sender. It is now compacted at 16,384 handles above the table's size, and refuses nothing |
| A recovering node's own tips | A stolen key could add any number, each with a scan of up to 262,144 indexes per pass. Now the highest 64, and 16,384 indexes each |
| Stall checks | Handles of removed entries leave within one check interval, and the work budget limits their rate |
| Samples of old rosters | Unsigned claims loaded one per roster version, and each load rebuilt the voters from all of them. Now they load up to 4, a further claim pulls its message first, and a load only adds voters. A member that signs under every version still loads one each, at about 7 KB: refusing those could block an honest sender's old messages |
| Frontier, floors, evidence, archive | Grow forever, by the incarnation rate, by one piece per key and by rosters. Unchanged |
| The transport's queues, gaps, parity groups and buffers; the store's overlay, cache and damage lists | Each has a limit of its own, or stops with the engine's input |

## Undelivered bytes

The sum of all windows is 6 GB at 3,000 default quotas, whatever the retention limit. Scaling every window by the free fraction was rejected: senders
that fill their windows one after another drive it to zero for the rest. Above the limit, each sender now gets its quota's share of it, so the total is
at most twice the limit. The minimum of 64 MiB is several seconds of the default budget. A simulated test of this limit stopped failing without it once
senders kept their backlogs on their own disks, so a unit test replaced it.
