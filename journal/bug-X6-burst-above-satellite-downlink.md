# X6: a burst above a satellite voter's downlink misses totality

The measurements of [K23](bug-K23-pull-duplicates-slow-push.md) showed it, and a developer traced it (model-labelled). It is open.

## How it showed

`simulate --nodes 50 --network wan --byzantine 0.2 --duration 4 --seed 806 --behavior mixed --rate 200 --satellite 0.1` had a p99 of 12 s at the satellite voters. At 131bfba5 it is 9.6 s, and all five fall behind.

## Cause

With the flood, the network delivers 12.8 MB in about 4.5 s. A satellite's downlink of 2.5 MB/s needs 5.1 s for that, which would keep totality. But it is full from 0.5 s until about 10 s, and carries 24 to 29 MB.

1. **Most shards are wasted.** They exceed the downlink, so each partner's session falls behind by another time, and few units get enough shards within their lifetime of 2 s. Node 26 received 12.4 MB of shards, and still pulled 12.0 MB.
2. **The pause is late.** A follower pauses its shards only once committed slots wait for the pull window. The nodes followed from 1.3 to 1.7 s on, and nodes 13 and 26 still received 2.4 MB of shards in the fourth second.
3. **The pause leaves the queued shards.** Each partner queues up to 0.8 s of a stripe's share of the budget, and sends that before any response to a pull. The honest nodes' queues held 26 MB at 3 s. Node 26 received 5 MB of shards after the load had ended.
4. **Pulls behind those shards time out,** and are repeated. Each satellite got 490 to 810 duplicates.

No attacker is needed. `simulate --nodes 20 --network wan --byzantine 0 --satellite 0.05 --rate 900 --payload-size 4000 --duration 4` violates totality too, and with `--rate 700` it does not.

## Attempts

The p99 at the satellite voters, one run each. None was kept, since none restores totality for seed 806.

| Change | Seed 806, s | Late deliveries | 20 nodes, s | Late deliveries |
|---|---|---|---|---|
| None | 9.6 | 16,307 | 9.9 | 871 |
| The transport drops a shard that has been queued for 2 s | 9.0 | 15,556 | | |
| For 1 s | 9.6 | 15,942 | | |
| For 0.5 s | 8.6 | 15,234 | | |
| The transport drops a peer's queued shards at its `PauseShards` | 8.3 | 15,060 | 8.1 | 0 |
| A follower that lags by 300 ms pauses its shards | 7.9 | 14,085 | | |
| The last two together | 8.1 | 13,936 | 7.7 | 0 |

The earlier pause also raised the p99 of the other nodes from 1.66 to 1.87 s. Dropping the shards at the pause did not, and is the change to start from.

What remains after both is not traced. The order of the pulls is a lead: without a change, node 26 had received 3,600 messages at 11 s, and had delivered only 1,513.

## Test

`floods::known_issue_x6_burst_above_the_downlink_of_a_satellite_voter_misses_totality` runs the 20 nodes. A fix must also pass seed 806, which is harder.
