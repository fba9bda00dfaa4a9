# Coded stripes instead of relay trees

## Problem

The echo quorum needs 88% of the honest nodes, each with a sender's whole prefix. On a tree, one hostile relay costs its subtree a timeout and a pull, so a busy sender always ran at the speed of a repair.
Traces showed over 90% of the slowest messages waiting for an earlier one of their sender. A model without CPU predicted 0.8 to 1.15 s for a code, against 1.4 to 3.4 s for trees.

The trees are in 57ffc0a8. **Trees with fragments and hedged pulls were not built**, so the comparison below is with the released trees. The model put that design at 1.2 to 1.6 s.

## Design, and what was rejected

[Protocol](../docs/protocol.md#payloads) has the rules.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Proof on each shard between partners | None. The label is a hash of all that the sender has signed | A path of 80 bytes is larger than the shard of a 1 KiB update. |
| Size of the label | 16 bytes, 6 Mbit/s at peak | With 8, a sender finds a collision, and makes every node ban honest partners. Letting the accused show their paths needs two more packets and a timeout. |
| Finding a liar | Pull the messages, encode them again, compare | Error correction finds 4 of the usual 6. Asking the sender for the leaves does not cover repair shards. |
| Repair | One further shard from each of several partners | All from two partners, as modelled, needs a rate limit that attackers can exhaust. Now a partner can at most triple what it gets. |
| Roots | Derived from the unit's nonce | Chosen by the sender and listed under the tree: a node without an offer could not compute the label. Unlisted: a sender makes the whole stripe its roots, for 47 times the traffic. |
| Roots over time | 8 pairs per 100 ms for all senders | Independent roots per unit send about 2,200 packets/s per node at 3,000 members, against 1,400, by calculation. |
| Stripe count | The largest up to 32 that nearly divides the members | With 32 stripes among 50 members, 14 members send twice as much as the others. |
| Code rate | Follows the share of the sample that relays | With a fixed 22, nobody decodes once half of the members are on slow links. |
| Where a flood waits | At every member, as shards | At the roots alone: each stripe would release another unit at a time. |
| Signature | A second one per unit | Covering the root with the last message's signature changes the message format. |

## The fair queue

The benchmark's honest senders use 105% of their reserved rates, and attackers hold the other fifth. Any order by usage per rate therefore ranks a flood at its reservation *above* the honest hub.
Three changes followed, each from a failure:

1. **Credit may exceed the budget by 10%.** An earlier prototype stopped at the budget, and had a p99 of 3.3 to 4.1 s under floods at 160 simulated nodes.
2. **A node follows the majority of its partners.** Under overload the queues of different nodes drifted apart, and units stayed half complete. Ten nodes on 10 Mbit/s with four times their capacity requested 0.8 shards per delivery,
   and carried 101 updates/s instead of 113. A third of the partners would not do as the threshold: hostile ones would start a cascade past the budget. This change came together with the limit on a sender's own queue and with
   slower retries, and they were not measured apart. The overload tests pass since.
3. **The burst is 0.5 s of the budget instead of 0.2.** Under `flood-hub`, traces showed honest senders waiting for the bucket of all senders within their credit, which random arrivals had filled.
   It was not measured by itself.

**Tried and reverted: a rank that includes the share of the time in which a sender has waited** (7cf8d5bd). A flood through the engine keeps its queue short, so it stays in its credit, and ahead of an honest sender with a recent 64 KiB update.
The share should have told them apart. At 64 nodes under `flood-hub`, the p99 was 2,662 ms with it and 1,977 without, although the fixes of the review came between these runs.

A model of the queue alone, which is not in the tree, did not reproduce the delay at 64 nodes. For 3,000 members with all attackers flooding, it gives a p99 of 26 s on 200 Mbit/s, 8 s with the reverted rank, and 0.14 s on 300 Mbit/s.
Under `mixed` it gives no wait. So **floods that take the attackers' whole fifth are probably not solved at full size**.

### A unit that was charged twice

The test of a burst of 32 senders missed its time. A trace showed the queue's buckets full at 160 units/s while only 70 were delivered. A unit expired 2 s after its offer, even if its shard was still queued.
It was then decoded "without an offer", regenerated, queued and charged again, so **a wait of over 2 s halved the capacity, which lengthened the wait**. A unit now lives as long as its shard is queued, and for a second after its turn.
The first guess was the larger burst; the test failed with five sizes of it. This probably explains the growing delay under `flood-hub` below, which was measured before the fix.

## Results

These are of 4dba7b0f, at 2,000 updates/s on `wan` with a fifth of the nodes hostile, on an idle 32-core AMD EPYC machine without AVX-512. Nothing was tuned to the seeds 301, 302 and 303. Every update reached every node.

| Setup | Attack | p50, ms | p99, ms | Notes |
|---|---|---|---|---|
| 50 processes, 60 s | The brief's mix | 573, 558, 564 | 655, 617, 620 | Ratios up to 1.60 and 2.56; 123 to 155 µs; 227 MB |
| | `mixed`, crash | 592, 570, 560 | 888, 1,256, 1,786 | Worst seconds 6.5, 8.2, 2.4 s. Recovery 4.9, 5.9, 5.5 s; the last two violate totality |
| | `flood-hub` | 624, 754, 951 | 745, 17,799, 14,939 | Grows from the sixth second, before the first delivery, for all sizes |
| 512 simulated, 24 s | The brief's mix | 830, 790, 737 | 907, 874, 819 | Ratios up to 1.99 and 2.69 |
| | `drop-all` at relays | 843 | 933 | |
| | `flood-hub` | 5,672 | 21,194 | 13.3 s in the first second; 18.4 s until the signature. Quiet senders 6.2 s. Violates totality |
| | `mixed` | 792 | 861 | |
| | `mixed`, crash | 900 | 11,874 | Under 1 s before the crash. 10.8 s of it until the signature. Recovery 7.7 s, which violates totality |

With that fix and the new pulls, in ef0223ff, 50 processes under `flood-hub` had a p99 of 715, 701 and 719 ms over 24 s, against 847, 1,030 and 2,053 ms in alternating runs, and 707 ms over 60 s with seed 302.
On a machine that lost 21 to 30% of its time to other tenants, 60 s took 40, 37 and 22 s, so floods still win once CPU is short. At 512 nodes there were [further causes](returning-nodes.md).

Earlier, shorter runs were `simulate --full-quorums --network wan --rate 2000 --byzantine 0.2 --seed 101`, one each, on several commits. A flood's damage grows with time, so they understate it.

| Nodes, seconds | Attack | p99, ms |
|---|---|---|
| 128, 6 | `drop-offers`, `delay-shards`, `drop-late`, `flood-resend` | 792, 837, 854, 854 |
| 128, 6 | `lie-shards`, `withhold-shards`, `flood-shards`, `flood-imitate` | 858, 858, 861, 872 |
| 128, 6 | `lie-unit`, `withhold-burst`, `withhold-parent` | 943, 957, 999 |
| 128, 6 | `flood-excess`, `flood-quota`, `flood-hub` | 1,392, 1,402, 2,177 |

[The time table](time-table.md#scale-model-with-three-nodes-per-host) has the runs on real hosts.

## Review

An independent, model-labelled reading of the first version found six defects. None had shown in a test.

- Six hostile partners, the usual number, could make a node decode a unit that they had invented: six shards started a repair, which asked the same six. They could then charge, block or even ban an honest sender. A unit without an offer now needs most partners, and only new, verified messages are relayed.
- Offers of one slot within one batch each cost a signature check and no charge. The ported test had hidden that by queueing the first offer beforehand.
- An unrequested repair shard took memory that was not counted. A liar could hide by pushing one message of its unit. A sender of false code words was never banned.

[A second reading](changed-tests-stripes.md#the-fixes-of-the-review) found two more defects. Still open: a hostile root can repeat the offer of a stalled message every 2 s at its sender's expense, and a liar that alters only large units is banned late, because all its victims pull from one sender.

## Wrong guesses

- **That fewer timeouts would help on shared hosts.** There the bytes and packets are the limit, and the [stripes carried a third less](time-table.md#scale-model-with-coded-stripes) than the trees.
- **That the code would cost 5 to 12 µs per delivery.** Decoding is 2.5% of a node, but the second signature and the further packets make it [about a third more](node-cost.md).
- **That a node which is behind should pause its shards whatever its mode.** Two searching voters of four then never got a message that nobody else could vote for.
- **That 3 s of warm-up suffice for 512 simulated nodes.** The first publishes then wait for their fences, and a short run had a p99 of 2,357 ms. With 14 s, and a few other changes, it had 852.

## Not built

- Verifying an offer's signature with a probability that follows its size. It would save two thirds of those checks, by calculation, and needs a lazy check before any ban.
- Pausing only the partners beyond the 24th at a node whose downlink is the limit. A node [pauses all](pulls-and-catch-up.md) while it has a backlog.
