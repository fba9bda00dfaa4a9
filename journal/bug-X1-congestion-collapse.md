# X1: repairs sustain an overload

## Symptom and cause

At full size, 0 of 61,169 updates reached every node ([time table](time-table.md)). 96 processes on three cores show it in a minute, and it outlasts a burst.
Repair timeouts were fixed, or grew by at most 1.5 s with a decision time that read zero while nothing was decided. Slow chains were queried, shards expired and were
requested again, senders repeated their offers, sessions were replaced, and the uplink estimator throttled nodes that only lacked CPU. Each of these added load.

## Exact rules

`hop_delay.rs` and `sync/hop_estimator.rs` have the constants.

1. Before each batch, a node samples its **own delay**: the greater of the batch's lateness and the transit delay of the latest frames, plus the age of its oldest unfinished sync.
   These are ages of what waits, so they need no decision. The average has a time constant of 0.5 s, and one sample counts as at most four times the average.
2. It states that delay in one byte of each frame, up to 4.08 s. A subscriber asks for the byte in its `FrameRequest`, so release 0.9.0 never gets it, and its frames count as zero.
3. The **hop delay** is that of the slowest member of the fastest quorum, less the 40 ms that the fixed timeouts allow for. A liar's high value is as good as its silence, and its low value
   moves the rank within the honest members. A report older than 2 s counts only up to the node's own delay, since its voter may be idle.
4. A timeout that waits for `n` hops in sequence gets a margin of `2 n` hop delays. The factor is that of a retransmission timeout over its mean, and the one value that is not derived.
   Decisions took 9 to 16 times the total delay of a hop on starved processes.

| Hops | Waits for | Used by |
|---|---|---|
| 2 | A round trip | Queries, pulls, shard and frame requests, probes, fence and stability retries, the lag at which a node follows; report requests, tail probes, handshakes and session timeouts |
| 5 | Root, stripe, partner, and a request for shards | Holes, and the lifetimes of shards and decoded units |
| 8 | That and three votes | The stall timeout, a sender's retries and overdue slots |

5. Probes and the transport use the node's own wait for the CPU if that is greater. Twice that wait also extends the pacer's credit, and is subtracted from what the uplink's witnesses report.
6. While a node and a quorum both wait for their CPUs, the least interval of batches and frames approaches the margin of a decision, with a time constant of 4 s and up to 400 ms.
7. Lifetimes lose their margin, oldest first, while decoded units and labels exceed the limit of the undecoded shards. The 5 s of a proof of being current never change.

## What each step gained

Real processes under the brief's mix, one run each, on a shared machine that is three to four times slower than the one of the first study. Send windows were still unlimited at first.

| 96 nodes on three cores, 300 and 50 ms, 30 s; sums over 77 nodes | Deliveries at 1,600/s | Queried slots | Handshakes | Deliveries at 100/s |
|---|---|---|---|---|
| Before | 2,317 and 2,355 | 1,919,962 | 10,722 | 28,243 |
| Margins in the engine | 8,655 | 854,621 | 7,964 | 65,602 |
| And in the transport | 149,194 | 42,984 | 64 | 82,046 |

Without the transport's part, up to 62% of the nodes had a reduced uplink rate and shed the shards of their partners. Margins for tail probes and reports then cut a node's datagrams from 750 to 668 per second.

| 48 nodes on three cores, default intervals | p99 at 150/s, s | Goodput at 400/s |
|---|---|---|
| Fixed intervals | 3.8, 2.5, 2.9 | 236, 301 |
| Rule 6, on the seeds of the last figures | 2.3 | 330 |

## Result, with the send windows

`tools/benchmarks/collapse.py --vote-interval-ms 300 --batch-interval-ms 50`, on 11d403a2 against 67b73a1f. Goodput per second in the last 15 of 30 s; a list is separate runs, and at most 1% of the CPU was stolen.
Deliveries come in waves of several seconds, so single runs differ widely.

| Nodes, cores | Offered: goodput | Before | Highest totality, s |
|---|---|---|---|
| 96, 2 | 25: 18. 50: 26, 27. 100: 53. 200: 36, 40. 500: 39, 31 | Not run | 11.3 |
| 96, 3 | 50: 60. 100: 27. 200: 62. 400: 59. 1,000: 76. 1,600: 77 | 100: 7. 1,600: 0, 1 | 9.2; before 20.1 |
| 96, 6 | 200: 195. 400: 250. 800: 287. 2,000: 329 | 2,000: 386 | 4.8; before 6.9 |
| 250, 12 | 50: 58. 100: 90. 200: 97. 400: 115, 99. 1,000: 101, 124 | 1,000: 9 | 9.1; before 23.5 |

From four times the capacity on, goodput is at least 0.8 of the best on six and twelve cores, 0.77 on three, and 0.58 to 0.75 of the single best run on two.
On six cores the old code does not collapse and delivers more, with a quiet senders' p99 of 10.9 s against 4.8 s.
After a burst of 3,000/s for 2 s on 20/s, 96 nodes on three cores deliver all of about 7,600 updates in both runs of 70 s. Before, 1,721 of 6,017 arrived.

## Cost

50 processes with spare CPU, 24 s, alternately with 67b73a1f on three new seeds, in p99 ms. This build still let the intervals jump, as described below.

| | Before | After | Stolen CPU before; after, % |
|---|---|---|---|
| Brief's mix, 2,000/s | 663, 623, 621 | 825, 783, 617 | 3, 6, 0; 7, 3, 0 |
| `flood-hub`, 2,000/s | 1,042, 742, 713 | 14,285, 748, 717 | 5, 1, 0; 29, 3, 9 |
| Satellite nodes, 100/s | 2,190, 4,137, 1,848 | 2,162, 4,464, 2,037 | 4, 6, 0; 8, 3, 0 |

The runs with stolen CPU led to the slow rise of rule 6. A unit test covers that change, and this table was not measured again. The relay's memory bound grows by about 20 MB.
A network in which fewer than a third of the voters are upgraded gets no margin, and has lost the 1.5 s that the decision time gave.

## What failed

- **A node's own delay as the estimate**, as in the first prototype. One slow node would lengthen its repairs eight times over, and a fast sender would not notice a slow network.
- **The decision time, or the age of undecided messages.** Hostile senders control it, and it includes the repair timeouts that it would set.
- **The own delay in place of a silent voter's, and a slow decay.** A node whose link had recovered kept long timeouts, and missed totality by 0.4 s in schedule 9100035.
- **The delay of the own link in the transport's margin.** A full link loses packets, so a satellite node's catch-up took 0.5 s longer on average over seven seeds.
- **No margin on the lag at which a node follows.** With disks as the limit, nodes followed as often as before and returned more slowly. Goodput fell from 168 to 157/s, and is 162 with it (seven seeds).
- **Intervals that rise at once and fall slowly.** One pause of a host then set them to 400 ms for seconds.

## Tests

`tests/simulator/hop_delay.rs` has the burst, which collapses with a factor of zero, and the attacks: the highest delay in frames whose clock stands still, stalled chains and late votes.

## Open

**Queues outside the nodes do not lengthen the intervals.** At full size with the default intervals, the queues were in the hosts' network and batches were under 40 ms late, so rule 6 never applied.
Nodes kept 6.7 frames per second, and 537 of 9,452 updates reached every node. With 300 and 50 ms there was no collapse.

**Totality.** Overloaded processes exceed the 5 s in most runs on two, three and twelve cores. In the simulator, with 0.2% of a core per node, 2 of 19 seeds of that burst exceed 5 s, by at most 0.4 s. With 0.3 to 0.4% under the brief's mix, single nodes need 3 to 6 s per batch, follow, and are up to 26 s late,
while the quorum's delay is 0.25 s. The estimate ignores a slow minority by design, so no sender slows down for it. `known_issue_x1_starved` shows that.
