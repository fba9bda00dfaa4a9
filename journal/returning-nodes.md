# Floods and crashes at 512 nodes

**Problem.** Two scenarios took over 10 s at 512 simulated nodes, although 50 real ones passed: `mixed` with 5% crashed for 4 s, and `flood-hub`.

All figures are `simulate --nodes 512 --full-quorums --rate 2000 --network wan --byzantine 0.2 --duration 24 --warm-up-ms 14000 --seed 301`, one run each. A run costs 80 to 115 CPU minutes, so the changes were measured in groups.
Two tools found the causes: the report's `slowest_senders`, and each node's counters twice per second, with `RUST_LOG=nuhaven_harness::simulator=debug`.

| Changes, each row with the earlier ones | Crash: p99; quiet senders, s | Recovery: median, longest, s | Late deliveries | `flood-hub`: p99; at the median node, s |
|---|---|---|---|---|
| Release 0.8.0 | 10.7; 8.0 | 6.3, 8.0 | 128,735 | 56.6; 31.2 |
| Shard memory; order of pulls; window by reports; confirmations | 9.0; 7.0 | 6.5, 7.4 | 128,520 | 34.7; 4.3 |
| A pull window that follows loss | 7.0; 1.5 | 4.9, 6.0 | 4,750 | Not run. 1.3 on 300 Mbit/s |

[Performance](../docs/performance.md#targets) has the final figures, with other seeds.

## The flood

**Nodes evicted the shards that they were about to decode.** Every node that fell behind held 11 to 12.6 MB of shards, the limit, and requested 10,000 to 35,000 more per second while it decoded almost nothing.
Each shard was charged 256 bytes for its unit, four times the size of a small one, and the limit ignored the code's expansion. It held 0.3 to 0.65 s of traffic instead of 2 s, so nodes that always need a repair hit it first.
Now one stripe pays for a unit until its offer arrives. After 2.5 s of the flood, no node followed, against 13 before.

**Attackers took four fifths of the pull responses.** They relay nothing, so a busy uplink sends them no shards, and they pull everything: 2.4 MB/s of each honest uplink. A follower got an equal turn, and 3 MB/s where it needed 11.
Responders now serve first the peer that has lately pulled least. A model-labelled review then showed that strict priority starves a heavy honest puller for longer than the gap deadline, so a peer that has waited for 1 s gets a turn.

**Still open on 200 Mbit/s.** Honest traffic and the attackers' reserved fifth are 104% of the budget, and fill the uplinks. A node that falls behind then relays nothing, so its partners stop serving it, and pulls cannot carry the whole stream.
A longer memory of who has relayed would tell it from an attacker. That was not built.

## The crash

Every slow update came from a crashed sender, after the 5 s that the report allows it. Traces at 256 nodes showed why.

| Cause | Change | Gain |
|---|---|---|
| The send window closed, because the node's own deliveries waited for its backlog | A follower's window follows the reports of others | None by itself: the fence was late too |
| A fetched backlog was confirmed only every 7 s, by calculation | Confirmations may take an eighth of the fetched bytes instead of 1/32 | None by itself |
| Pulls from about 200 peers overflowed the downlink. It dropped 8,000 to 18,000 datagrams per second, fence replies and confirmations among them | The window shrinks by the share of asked peers with heavy loss | The table's last row. At 256 nodes the first signature came after 3.3 s instead of 4.3 |
| At the end of a recovery, half of the pulled messages were duplicates | The first round of hints asks two members per slot instead of all | Not measured alone, and the cause is inferred from its timing |

**Failed:** counting every lossy peer. With 10 or 20 nodes the sessions adapt by themselves, and the smaller window made two catch-up tests fail, one of them over a satellite. The first 16 peers therefore do not count.

**Rejected without a run:** a window that follows the queue delay. A restarted node's downlink is full from its first packet, so it never sees the base delay.

**Still open: a hub's backlog under floods.** A returning hub has about 8 s of its traffic to send, and a credit of 4 s. Its rank includes all that it has queued, so it counts as a borrower, and the floods leave nothing to borrow.
It gets exactly its reserved rate, and stays as far behind as it was. Credit for idle time would cure that, and would give the attackers the same burst at the start of every flood. It was not tried.

## Wrong guesses

- **That charging a unit twice had been the whole flood.** That fix took 50 real nodes from 17.8 s to 0.71 s, and 512 simulated ones from 21 s to 57.
- **That the crash delayed everybody.** Only the 26 crashed senders were slow, and they are just over 1% of the updates.
- **That skipped shard packets were losses between honest partners.** They were the packets for the six hostile ones.
