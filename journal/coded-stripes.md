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

## Results

`simulate --full-quorums --network wan --rate 2000 --byzantine 0.2 --seed 101`, one run each, on several commits before 4dba7b0f. These are shorter than the benchmark's 24 s, and a flood's damage grows with time.
Several longer runs with floods did not finish within their time on the shared machine.

| Nodes, seconds | Attack | p99, ms |
|---|---|---|
| 512, 4 | The brief's mix, after 14 s of warm-up | 852; p50 760. Ingress and egress ratios 2.04 and 2.99 |
| 512, 7 | `mixed` with a crash, after 3 s of warm-up, before the review and the new pulls | 2,716. A recovery of 6.4 s violated totality |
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

The fixes had no second reading. Still open: a hostile root can repeat the offer of a stalled message every 2 s at its sender's expense, and a liar that alters only large units is banned late, because all its victims pull from one sender.
Several older tests drop or inspect only whole messages, and so depend on the direct push of small networks.
The tests of `drop-all`, `drop-late` and `delay-all` now assert decoded units instead of parent changes, and no test shows that a sender's retries reach every one of 599 members.

## Wrong guesses

- **That fewer timeouts would help on shared hosts.** There the bytes and packets are the limit, and the [stripes carried a third less](time-table.md#scale-model-with-coded-stripes) than the trees.
- **That the code would cost 5 to 12 µs per delivery.** Decoding is 2.5% of a node, but the second signature and the further packets make it [about a third more](node-cost.md).
- **That a node which is behind should pause its shards whatever its mode.** Two searching voters of four then never got a message that nobody else could vote for.
- **That 3 s of warm-up suffice for 512 simulated nodes.** The first publishes then wait for their fences, and a short run had a p99 of 2,357 ms. With 14 s, and a few other changes, it had 852.

## Not built

- Verifying an offer's signature with a probability that follows its size. It would save two thirds of those checks, by calculation, and needs a lazy check before any ban.
- Pausing only the partners beyond the 24th at a node whose downlink is the limit. A node [pauses all](pulls-and-catch-up.md) while it has a backlog.
