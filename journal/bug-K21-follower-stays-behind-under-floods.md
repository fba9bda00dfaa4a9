# K21: a follower stays behind under floods

**Found by** the benchmark: `flood-hub` at 512 simulated nodes had a p99 of 31 s, and violated totality. [returning-nodes](returning-nodes.md) has the earlier traces.

## Method

All figures are simulated, one run each. Each node's counters come from `RUST_LOG=nuhaven_harness::simulator::event_loop=debug`.

| Setup | Options of `simulate --full-quorums --network wan --byzantine 0.2 --behavior flood-hub` | Cost |
|---|---|---|
| Small | `--nodes 64 --rate 500 --link-mbit 41 --vote-interval-ms 125 --duration 12 --seed 1`, with the budget of 50 Mbit/s | 2 CPU minutes |
| Large | `--nodes 512 --rate 2000 --warm-up-ms 14000 --seed 501` | 70 CPU minutes for 14 s |

## Causes

**1. A partner that relayed under half of its shards got none.** In the small setup the first followers were the busiest senders. Their own offers took a third of their uplink, their share fell below 0.5, and their partners treated them as attackers.
A follower then also stopped relaying, so it stayed excluded. A partner's *standing* now rises from 0 to 1 with a share of 0 to 0.2, and scales the uplink load up to which it is served. A follower stops relaying only if its CPU or disk is the cause.

| Small setup | p99 of quiet senders, s | Median to last node, p99, s | Followers at 12 s |
|---|---|---|---|
| Before | 3.2 | 1.8 | 3 |
| Followers relay, and do not pause their shards | 2.4 | | 2 |
| Standing alone, full at a share of 0.5 | 1.2 | 0.49 | 0 |

**2. A follower that paused its shards got half of the stream.** The large setup with the first fix still had a p99 of 21 s. 32 nodes followed from 10 s on, and were still behind when the network had been idle for 8 s.
A responder serves at most 2.2 MB/s of pulls even on an idle uplink, and 102 attackers that pull everything took equal shares. A follower got about 1,200 messages/s.
A paused partner with standing may now pull twice the rate of its shards outside that limit, which is what it could get as pushes. A paused node also asks its partners if they are outside its sample.

**3. A pause sustained itself,** by inference from traces in which shards stopped and started for seconds. Any pull that waited for one batch renewed it, and a paused node's pulls of new messages come in bursts. The wait must now last half of the stall timeout. This was not measured alone.

## Result

The large setup with 24 s of load and all three changes, on the new send windows and timeouts. Those were not measured alone here. The earlier figures are from [Performance](../docs/performance.md) of release 0.9.0.

| | p99; quiet senders; at the median node, s | Late deliveries | Egress ratio |
|---|---|---|---|
| 200 Mbit/s, before | 31; 29; 4.4 | Totality violated | |
| 200 Mbit/s | 9.9; 7.7; 6.5 | 9,740. The first fix alone had 669,544 in 14 s | 2.34 |
| 300 Mbit/s, before, with seed 301 | 1.3 | 0 | |
| 300 Mbit/s | 2.3; 1.7; 1.2 | 0 | 2.40 |

**The requirement is missed.** The p99 no longer grows with time, but about 37 of 410 nodes follow until the flood ends, and get just the stream's rate: 2,400 pulled messages/s.
For the first 10 s the median uplink has a standing queue, and nodes request up to 10,000 repair shards per second. On 300 Mbit/s, the p99 exceeds 1.5 s only in the first 7 s.
In that time the flooders spend their credit, and at first have the standing with which every partner starts. Two untried changes follow from this: no credit for a sender while the uplink has a standing queue, and a faster fall of a standing that no shard has yet confirmed.

## What failed

One run each. The small setup had a p99 of 5.8 s, and 3.2 s for quiet senders.

| Change | Result |
|---|---|
| A busy uplink serves pulls at 1% of the budget instead of 20% | 5.1 s and 3.1 s. It starves the followers too |
| Credit up to 100% of the budget instead of 110% | 5.9 s and 1.8 s, with the same followers |
| No shedding of shards on a full uplink | 4.9 s and 3.0 s |
| A unit with a majority takes its turn at any uplink load | 2.1 s for quiet senders against 1.2, both with standing |
| Members without standing divide 32 or 8 shares of a busy uplink's pulls | 1.7 s against 4.7 on 38 Mbit/s, but 17.6 and 17.3 s in the large setup, where the limit of cause 2 binds first. Not kept |
| A follower with a backlog asks for pushes instead of pulling new messages | The longest recovery after a crash rose to 8.4 s against 4.3, because new messages took the link first |

## Wrong guesses

- **That full uplinks keep the followers behind.** They make them fall behind. But in the large setup with the first fix, the median uplink had a queue for the first 4 s only, and was 82 to 90% used from 8 s on. Votes took 1.4 to 2.6 MB/s, not the assumed 4.6.
- **That a smaller network with slower links reproduces it.** It showed cause 1 only: the limit of cause 2 is a share of the uplink over the sample size, and does not bind at 64 nodes.

## Still open

A sender above its reserved rate waits like a flood. In the small setup, one sender's burst waits 5 s with every variant, and sets the p99 of all. Honest traffic and the attackers' fifth are 104% of the budget.
A hostile partner that relays a fifth of its shards now gets all of its own, where it needed half. It could pull the same bytes before.

**Tests:** `floods::node_that_relays_a_third_of_its_shards_gets_its_own_during_a_flood`, `floods::follower_that_lacks_only_payloads_keeps_relaying`, and the unit tests of `relay/partners.rs` and `repair/responder.rs`. Cause 3 has none.
