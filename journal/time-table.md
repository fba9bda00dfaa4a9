# Where the time goes

The [last section](#full-size-with-the-delay-estimate-and-send-windows) has the runs of the present design at full size.

**Question.** With 3,000 real processes at 2,000 updates/s under the brief's mix, are the machines busy, is it the tail, or do they wait for each other?
One machine cannot answer it: 3,000 processes need about 600 cores. The scale model has shallower trees, fewer senders and a sixth of the hosts, so it has less of a tail.

**Answer.** They are busy. The hosts had no idle CPU from the first seconds, and the network collapsed at 2,000 updates/s. It did not hold 500/s either, so no rate that holds is known for this mix.

## Full size, with relay trees

One run per column, of the engine of 0.7.0. [harness.md](../docs/harness.md#time-table) defines the rows.

- **Hosts.** 500 virtual four-core AMD EPYC hosts, the most that were available, not all with AVX-512. A fixed computation took 2.3 to 7.7 s, and 2.7 s at the median; the slowest 15 were left out beforehand.
  403 ran six honest nodes or five, and 82 ran the 600 attackers.
- **Network.** Three sites with round trips of 20, 90 and 160 ms, 0.5% loss, MTU 60,000, and pacing at 200 Mbit/s. Packets cross user-space tunnels, which use the hosts' cores.

```sh
nuhaven-harness run --nodes 3000 --byzantine 0.2 --behavior drop,delay,equivocate,withhold,lie --byzantine-hosts 82 \
  --rate 2000 --duration 60 --vote-interval-ms 250 --batch-interval-ms 40 --mtu 60000 --link-mbit 200 --node-binary ./nuhaven \
  --site-round-trips-ms 20,90,160 --verify-timeout 0 --hosts-file hosts.txt --host-index "$INDEX" --start-at "$START" --summary "$INDEX.gz"
```

The load began 40 s after the processes. The second run had `--rate 500 --duration 24 --drain-timeout 6 --vote-interval-ms 300` and began after 35 s. The first run's summaries were copied off the hosts during its first 19 s.

| | 2,000/s | 500/s |
|---|---|---|
| Elapsed | Unfinished after 70 s | Unfinished after 30 s |
| Limit: the schedule, plus 0.25 s for a direct transfer and three immediate vote rounds | 60.25 s | 24.25 s |
| Time that the payloads fill a downlink | 21.2 s | 2.2 s |
| Cores that six nodes need at the floor of 54 µs per delivery, of 4 | 0.65 | 0.16 |
| Updates at every honest node | 45 of 120,784 | 1,932 of about 12,000 |
| Violations | Totality and liveness | Totality and liveness |

| Phase, s: 50% of the nodes, 90%, last | 2,000/s | 500/s |
|---|---|---|
| Sessions with a quorum | 1.1, 1.3, 1.8 | 0.7, 0.9, 2.1 |
| Recovered | 3.4, 7.1, 8.8 | 3.5, 6.7, 9.4 |
| Ready; only the last is known | 13.8 | 14.5 |
| Fence | 35, 54, 75 | 35, 55, never (1.2%) |
| Drain | Never | Never |

| Path of the typical update, s: 50% of the nodes, 90%, last | 2,000/s, 107 updates | Reached | 500/s, 56 updates | Reached |
|---|---|---|---|---|
| Signed | 0.12; slowest 1% 5.3 | | 0.05; slowest 1% 4.9 | |
| Payload held | 11.5, 28.1, never | 92% | 1.4, 2.7, never | 91% |
| Echo | 16.7, 35.1, never | 86% | 1.8, 3.9, never | 87% |
| Ready | Never | 42% | 4.4, 5.7, never | 82% |
| Commit | Never | 23% | 6.0, 7.5, never | 80% |
| Delivered | Never | 16% | 7.1, 8.0, never | 79% |
| Client | Never | 16% | 7.1, 8.0, never | 79% |

In both runs, the slowest 1% of the updates never reached half of the nodes. The path has only updates that a node logged as held: at 2,000/s, about a ninth of those scheduled.

| Share of the time, %: first 90% of the nodes / last 10% | 2,000/s | 500/s |
|---|---|---|
| Engine thread computing, user | 23 / 20 | 20 / 19 |
| Engine thread computing, kernel | 7 / 7 | 6 / 6 |
| **Engine thread waiting for a CPU** | **61 / 67** | **52 / 64** |
| Engine thread waiting for input or its next batch | 10 / 6 | 22 / 11 |
| Other threads computing | 1 / 1 | 2 / 2 |
| Disk writing and syncing | 8 / 5 | 20 / 16 |
| Uplink sending | 27 / 15 | 30 / 15 |
| Uplink backlog over 50 ms, probably for lack of CPU | 83 / 80 | 17 / 32 |
| Following without voting | 1 / 15 | 2 / 25 |
| Host: nodes | 45 / 42 | 41 / 40 |
| Host: tunnels and interrupts | 35 / 38 | 36 / 38 |
| Host: stolen | 18 / 19 | 15 / 19 |
| Host: idle | 1 / 1 | 7 / 3 |

| An update waits for, mean s: first 90% of the nodes / last 10% | 2,000/s | 500/s |
|---|---|---|
| Its payload | 14.9 / 22.5 | 3.1 / 4.0 |
| Links and earlier updates | 6.4 / 9.2 | 0.5 / 2.0 |
| Echoes | 17.6 / 15.4 | 1.9 / 1.6 |
| Readies | 7.5 / 4.5 | 1.3 / 1.1 |
| Commits | 3.5 / 1.3 | 0.9 / 0.5 |
| The sync and the stream | 0.04 / 0.04 | 0.06 / 0.18 |

**Why the last were last.** At 500/s, a slower host explains the last node of 57% of the updates, more work 4%, and waiting for others 39%. Three nodes of one host, with 26% stolen time, were last for 38%.
They lost their time waiting for payloads. At 2,000/s no node stands out, because all were starved. No fault was injected.

### What each node sent and did, per second

| Second of the run at 2,000/s | 1 | 3 | 6 | 12 | 30 | 60 |
|---|---|---|---|---|---|---|
| Idle CPU of the hosts, % | 10 | 3 | 1 | 1 | 1 | 1 |
| Vote packets | 3,161 | 1,678 | 1,496 | 1,353 | 1,128 | 1,533 |
| Push packets | 3,181 | 1,368 | 990 | 906 | 768 | 1,386 |
| Control packets | 803 | 1,673 | 1,696 | 1,836 | 1,800 | 1,787 |
| Control KB | 125 | 227 | 720 | 1,331 | 1,708 | 1,116 |
| Queried slots | 0 | 1,025 | 3,502 | 6,911 | 9,110 | 6,010 |
| Probes | 65 | 93 | 174 | 299 | 444 | 450 |
| Fence requests | 422 | 401 | 266 | 202 | 48 | 25 |
| Handshakes | 33 | 67 | 86 | 109 | 159 | 121 |
| Useful pushes received / duplicates | 1,916 / 249 | 907 / 220 | 619 / 274 | 383 / 358 | 189 / 380 | 195 / 804 |

### What to speed up first

1. **Packets per node.** A node gets 0.3 core, and its packets cost the host almost as much again outside the node. It sent about 5,000 per second at either rate, a third of them control packets.
2. **Work that overload adds.** Queries, probes and handshakes grew while deliveries fell, and only 1% of the nodes stopped voting. A node completed 8,900 handshakes under load, three per member.
3. **The cold start.** Fences are spread over 20 ms per member, so they miss the target of 30 s, and about 40% of them ran under load. Each one opens sessions with all members.

### Changes that followed

- **Fences now start within 18 s**, which changes nothing up to 900 members. With the measured recovery, the last would end after about 29 s. **This has not run at full size.**
  A cold start of 40 and 140 local nodes took 0.15 and 0.25 s of CPU per node, or 1 ms per member, so 3,000 members should need about 17% of a core for those 18 s.
- **Rejected: spacing probes and queries by the queue delay that a node already measures.** That delay counts once three quarters of the replies take 2 s. In the collapse, the median node reported
  a lag of 0.5 s, so the rule would not have applied. The repeated handshakes come from the slow tenth of the hosts or from a node's own queue, probably; they were not traced.
- **No reproduction on one machine yet.** `simulate --nodes 96 --full-quorums --network wan --rate 400 --duration 12` with the same attackers and `--cpu-share 0.02` raises probes 3 times and queried slots 95 times over
  `--cpu-share 1`, but handshakes by only 9%. It has no queues in the hosts' network.
- **Open: the pacer limits a starved node.** Uplink backlogs reached 3 to 4 MB while the uplink was 27% used. The pacer keeps 80 ms of credit, and the engine thread probably runs less often than that.

### Wrong guesses

- **That the scale model has the load of the full size.** Attack traffic is per attacker, so 600 attackers send six times as much as 102. At 500/s, two thirds of the deliveries were of Byzantine messages.
- **That a quarter of the rate would be a quarter of the load.** Votes, control packets and attacks hardly depend on the rate.
- **That 40 s suffice for the start.** Wait for the fences, or the run measures both at once.
- **That a node logs each change of its state.** A status request could hide one, so 14 to 20% of the times of readiness are missing. That is fixed.

On 30 nodes with spare CPU and a vote interval of 300 ms, the three vote rounds took 347, 310 and 307 ms: one interval each, whatever the round trip. Three intervals are therefore the least that shared hosts can show.

## Scale model, with coded stripes

**Question.** Do real CPUs and networks keep the simulated result of the coded stripes, and how do they compare with the trees on the same hosts?

**Answer.** No. On these hosts neither holds 2,000 updates/s, and under the brief's mix the stripes deliver a third less than the trees. The stripes hold 1,000/s, with a p99 of 2.4 s.

One run per column, on the same 85 of 88 four-core hosts; a calibration left out three. The stripes are those of f2b608f9, and the trees those of 0.7.0. The network and the command are as above, with
`--nodes 512 --full-quorums --byzantine-hosts 13 --vote-interval-ms 200 --batch-interval-ms 25`. The load began after all fences. The last two runs lasted 30 s and drained for 8 s.
The crash was `--faults crash --fault-fraction 0.05 --fault-at 30 --fault-duration 4`.

| | Trees, mix | Stripes, mix | Stripes, `mixed`, crash | Stripes, `silent` | Stripes, mix, 1,000/s |
|---|---|---|---|---|---|
| Elapsed; limit, s | Unfinished; 60.3 | Unfinished; 60.3 | Unfinished; 60.3 | Unfinished; 30.3 | 32.5; 30.3 |
| Updates at every node, of 120,784 in 60 s and about half as many in 30 s | 120,222 | 88,976 | 50,659 | 58,954 | All 29,985 |
| Goodput, per second | 1,674 | 1,124 | 800 | 1,478 | 954 |
| p50, p99 at the last node, s; the limit is 0.32 | 4.1, 18.0 | 11.5, never | 19.2, never | 4.8, never | **1.39, 2.43** |
| Violations of totality and liveness; there were no others | 853 | 41,047 | 167,598 | 6,233 | 0 |
| CPU per delivery, µs | 149 | 202 | 250 | 160 | 197 |
| Packets received per node and second | 3,576 | 4,435 | 4,481 | 3,940 | 4,729 |
| Ingress, egress ratio | 1.52, 2.42 | 1.79, 2.72 | 2.45, 3.60 | 1.61, 2.50 | 1.93, 2.74 |
| **Phases, s: 50% of the nodes, 90%, last** | | | | | |
| Fence | 7.0, 11.2, 12.4 | 10.2, 14.2, 16.0 | 7.1, 11.1, 12.5 | 6.8, 11.4, 12.2 | 8.8, 13.0, 16.3 |
| Drain | Never | Never | Never | Never | 2.38, 2.44, 2.47 |
| Recovery | | | 2.1, 3.4, 5.3 | | |
| **Typical update, s: 50%, 90%, last** | | | | | |
| Payload held | 0.5, 0.8, 1.8 | 3.2, 4.1, 8.9 | 2.7, 4.1, 8.2 | 0.4, 0.7, 3.8 | 0.27, 0.32, 0.51 |
| Echo | 0.9, 1.3, 3.1 | 3.2, 5.3, 10.3 | 2.8, 6.0, 8.9 | 0.5, 1.0, 4.2 | 0.28, 0.33, 0.77 |
| Ready | 1.6, 1.8, 3.2 | 5.2, 6.0, 10.8 | 5.1, 6.7, 9.2 | 1.3, 1.4, 4.4 | 0.61, 0.65, 1.14 |
| Delivered | 2.7, 2.9, 3.6 | 7.1, 7.3, 11.5 | 7.1, 7.3, 9.2 | 2.3, 2.5, 4.6 | 1.05, 1.08, 1.31 |
| Client | 2.7, 3.0, 3.9 | 7.1, 7.3, 11.5 | 7.1, 7.4, 10.3 | 2.4, 2.6, 4.8 | 1.07, 1.11, 1.40 |
| Client, slowest 1% of the updates | 14.4, 14.4, 14.5 | Never | Never | 9.6, 10.2, 13.6 | 1.36, 1.43, 2.30 |
| **Time of the first 90% / last 10%, %** | | | | | |
| Engine thread computing | 24 / 22 | 23 / 22 | 24 / 24 | 24 / 25 | 19 / 23 |
| Engine thread waiting for a CPU | 44 / 59 | 43 / 58 | 40 / 58 | 36 / 58 | 20 / 48 |
| Engine thread waiting for input | 33 / 19 | 33 / 20 | 37 / 18 | 41 / 17 | 61 / 29 |
| Disk | 24 / 30 | 25 / 30 | 22 / 30 | 21 / 26 | 19 / 38 |
| Uplink sending | 64 / 22 | 58 / 19 | 61 / 28 | 66 / 32 | 44 / 42 |
| Following | 0 / 42 | 1 / 69 | 3 / 48 | 0 / 41 | 0 / 2 |
| Host: tunnels and interrupts | 34 / 35 | 34 / 33 | 35 / 34 | 33 / 32 | 35 / 32 |
| Host: stolen | 8 / 13 | 9 / 16 | 8 / 15 | 9 / 17 | 4 / 19 |
| Host: idle | 15 / 7 | 15 / 7 | 17 / 7 | 18 / 6 | 31 / 11 |
| Updates whose last node had a slower host, % | 46 | 63 | 78 | 89 | 78 |

![Latency at the last node](latency-distribution-six-per-host.svg)

![What an update waits for](waits-six-per-host.svg)

- **At 2,000/s the hosts are busy, even with silent attackers.** A vote round takes 510 ms instead of 225, at the same five frames per second and with short queues in the nodes. A host then sends about 90 MB/s, which
  [filled its tunnels](full-scale.md#the-hosts-network) in earlier runs, so the time is probably lost there and in the wait for a CPU. The simulator has no queue that nodes share.
- **Under the mix, the stripes lose their time at the senders.** An update waits 3.7 s for its signature on average, against 0.17 s with trees, and 17,857 publishes found a full outbox. The typical payload takes 3.2 s to the median
  node, and 0.45 s with silent attackers. The send window probably reacts to the slow decisions; that was not traced. Each node also requested 640 shards per second, and 2,000 at worst.
- **At 1,000/s most nodes wait, and the rest is the tail.** Three vote rounds take 0.78 of the median node's 1.07 s. From 90% of the nodes to the last takes another 0.29 s, and 0.87 s for the slowest 1%, mostly on hosts with stolen time.
- **The attackers' hosts were up to 98% busy**, so the attacks may have been weaker, and their relaying slower, than in the simulator.

The order of work stays: fewer packets and bytes per node, then a send window that tolerates slow decisions, then the vote interval. Whether a node with a core and a link of its own meets the target is still known only from simulations.

## Scale model with three nodes per host

**Question.** Six nodes share about 90 MB/s and 1.7 cores of a host, which is less than the links and CPUs of the benchmark. Do real processes and networks keep the simulated result
once each node has twice that? If they do, the hosts were the limit; if not, the simulator lacks something. One machine cannot run 512 nodes at peak, so this takes 172 four-core hosts for about 10 minutes.

**Answer.** Partly. Nine tenths of the nodes come near the simulation, at 1.1 s against 0.8 s for the typical update. The rest is the tail: nodes on hosts that lose a third of their time to other tenants.
They fall behind although they stop voting, which the simulator does not show, because each of its nodes has a steady core.

One run per column, of 4dba7b0f with seed 301 and the default intervals, for 60 s. A calibration left out 17 of the 172 hosts; 19 of the others ran the attackers. The network and the crash are as above.

| | Brief's mix | `mixed`, crash |
|---|---|---|
| Elapsed; limit, s | 62.7; 60.3 | Unfinished; 60.3 |
| Updates at every node | All 119,875 | 112,186 of 114,410 |
| p50, p99 at the last node, s; the limit is 0.32 | 2.2, 11.5 | 7.8, never |
| p99 at the median node, s | 2.2 | 21.3 |
| p99 in the first 12 s, and in the last 24 s | 8.6 to 14.4, 1.5 to 3.0 | 12.5 to 14.4, never |
| CPU per delivery, µs; largest resident size, MB | 175; 260 | 207; 336 |
| Packets received per node and second | 6,231 | 6,138 |
| Ingress, egress ratio | 1.80, 2.44 | 1.97, 2.75 |
| **Phases, s: 50% of the nodes, 90%, last** | | |
| Ready | 8.6, 9.6, 10.1 | 8.3, 9.5, 10.9 |
| Fence | 9.1, 13.5, 15.2 | 9.2, 13.3, 15.3 |
| Drain | 2.63, 2.66, 2.74 | Never |
| Recovery | | 3.8, 5.8, 8.0 |
| **Typical update, s: 50%, 90%, last** | | |
| Payload held | 0.30, 0.37, 1.05 | 0.39, 0.63, 4.95 |
| Ready | 0.60, 0.64, 1.78 | 1.33, 2.05, 6.29 |
| Commit | 0.84, 0.88, 1.81 | 1.93, 2.53, 6.34 |
| Client | 1.09, 1.14, 2.24 | 2.59, 2.83, 7.49 |
| Client, slowest 1% of the updates | 3.3, 3.4, 10.3 | Never |
| **Time of the first 90% / last 10%, %** | | |
| Engine thread computing | 31 / 35 | 34 / 37 |
| Engine thread waiting for a CPU | 18 / 35 | 25 / 36 |
| Engine thread waiting for input | 51 / 29 | 41 / 27 |
| Disk | 29 / 55 | 31 / 44 |
| Uplink sending | 79 / 48 | 83 / 39 |
| Following | 0 / 35 | 1 / 51 |
| Host: stolen | 9 / 31 | 9 / 28 |
| Host: idle | 31 / 13 | 26 / 13 |
| Last node: slower host, slower disk, % of the updates | 74, 22 | 98 on a slower host |

With the brief's mix, the only violations were 20,726 deliveries beyond the 5 s of totality. `mixed` had 71,349 of those, and 4,426 of totality and liveness, for what was missing at the end. One node was last for 29% of the updates; it waited 0.9 s longer than the others for payloads.

### What stands in the way

1. **A node without enough CPU does not recover by following.** One node shows it: [`bench-node --cpu-limit 0.2`](node-cost.md) ends 13 s or more behind. A follower still decodes shards and checks two signatures per update.
   Leaves could skip offers and labels, and check only the messages. The pause of shards during a backlog came after these runs.
2. **The first 20 s.** The step from idle costs up to 14 s at the last node, and the backlog takes half a minute to clear. It was not traced.
3. **Under `mixed`, the median node is late too**, with a vote round of 0.5 to 0.95 s instead of 0.25. The uplinks are busy for 83% of the time, so bytes are the probable cause. It was not traced.

## Full size, with coded stripes

**Question.** Do 3,000 real processes with stripes hold 2,000 updates/s under the brief's mix? If not, which rate holds, and what is the bottleneck? Do all fences end within 30 s of a cold start?
Stripes have only run with full quorums, in stripes of 16 members and with a sixth of the attackers. One machine cannot simulate 3,000 of them under load, and no smaller cluster runs them: 500 four-core hosts already give a node only a third of a core.
Since the last runs, a starved node follows at less cost, offers are verified by sampling, and pulls no longer overflow a downlink. The runs stop at the first rate that holds.

**Answer.** No rate held within 2 s. At 2,000/s the network collapses, as with trees, because the hosts have no idle CPU. At 100 to 200/s nine tenths of the nodes are idle most of the time and deliver within 0.1 to 0.3 s of each other,
and the rest is the tail: nodes on hosts that lose half of their time to other tenants. The cold start meets its 30 s in three of four runs.

One run per column, of 6a70c218, on 500 four-core AMD EPYC hosts with the network and command [above](#full-size-with-relay-trees), `net.core.rmem_max` at 8 MiB, and 45 s from the start of the processes to the load. 400 hosts ran six honest nodes each.
The fixed computation took 1.9 to 7.0 s, 2.4 s at the median, and left out 31 hosts. The last two runs also left out the 30 hosts with the most violations in the second, which crowded the attackers onto 39 hosts and may have weakened them.
`mixed` with a crash was not run, since the lighter mix had collapsed.

| | Mix, 2,000/s | Mix, 200/s | `silent`, 200/s | Mix, 100/s |
|---|---|---|---|---|
| Seconds of load; vote and batch interval, ms; seed | 60; 300, 50; 401 | 24; 400, 60; 401 | 24; 300, 60; 402 | 24; 500, 60; 402 |
| Hosts; those of the attackers | 469; 69 | 469; 69 | 439; 39 | 439; 39 |
| Elapsed; limit, s | Unfinished; 60.3 | Unfinished; 24.3 | 28.0; 24.3 | Unfinished; 24.3 |
| Updates at every honest node | 0 of 61,169 | 0 of 4,542 | **All 4,821** | 1,705 of 2,470 |
| p50, p99 at the last node, s | Never | Never | 3.1, 11.5 | 14.4, never |
| p99 at the median node, s | Never | Never | 1.74 | 2.96 |
| Violations; all are of totality and liveness | 671,317 | 61,500 | 856, all late | 11,177 |
| Cores and packets/s per node | 0.26; 5,771 | 0.17; 3,873 | 0.08; 2,469 | 0.13; 2,993 |
| Largest resident size, MB | 273 | 189 | 106 | 149 |
| **Cold start, s: 50% of the nodes, 90%, last** | | | | |
| Ready | 8.3, 10.9, 17.3 | 8.2, 10.5, never | 7.9, 8.4, 9.3 | 7.7, 8.1, 12.5 |
| Fence | 13.8, 20.8, **29.0** | 13.7, 21.0, never (0.8%) | 12.9, 19.8, **22.7** | 12.8, 19.5, **24.2** |
| **Typical update, s: 50%, 90%, last** | | | | |
| Payload held | 28.1, never | 0.71, 1.22, never | 0.38, 0.48, 2.38 | 0.44, 0.58, 8.4 |
| Ready | Never | 1.93, 2.46, never | 0.82, 0.90, 2.76 | 1.07, 1.20, 14.4 |
| Commit | Never | 2.74, 3.23, never | 1.14, 1.21, 2.91 | 1.57, 1.64, 14.4 |
| Client | Never | 3.28, 3.58, never | 1.42, 1.52, 3.03 | 2.07, 2.15, 14.4 |
| Share of the sampled deliveries that took place, % | 14.3 | 98.2 | 100 | 99.9 |
| **Time of the first 90% / last 10%, %** | | | | |
| Engine thread computing | 26 / 24 | 17 / 18 | 7 / 10 | 13 / 17 |
| Engine thread waiting for a CPU | 57 / 68 | 25 / 53 | 4 / 20 | 12 / 42 |
| Engine thread waiting for input | 17 / 9 | 58 / 29 | 89 / 70 | 75 / 42 |
| Disk | 3 / 3 | 6 / 9 | 3 / 8 | 4 / 11 |
| Uplink sending | 25 / 14 | 26 / 12 | 9 / 9 | 14 / 14 |
| Following | 1 / 11 | 0 / 51 | 0 / 5 | 0 / 9 |
| Host: nodes | 40 / 37 | 29 / 31 | 12 / 17 | 22 / 28 |
| Host: tunnels and interrupts | 38 / 39 | 37 / 36 | 29 / 22 | 33 / 26 |
| Host: stolen | 18 / 22 | 10 / 24 | 15 / 38 | 11 / 33 |
| Host: idle | 4 / 2 | 24 / 9 | 44 / 22 | 34 / 13 |
| Updates whose last node had a slower host, % | 9 | 100 | 96 | 100 |
| **Received per node and second** | | | | |
| Vote packets; control packets | 832; 1,176 | 1,076; 1,016 | 1,355; 38 | 846; 754 |
| Sent: queried slots; probes. Handshakes | 4,021; 703; 80 | 548; 110; 9 | 5; 65; 0 | 227; 155; 12 |

### What stands in the way at full size

1. **A starved node cannot shed its packets.** In the last two runs, the last node's host lost 51% of its time. Its engine computed for 14 to 18% of the time and waited for a CPU for over half of it.
   The tunnels take more of a host than its six nodes do, and that cost follows the packets, not the updates.
2. **The attack is most of the load at a low rate.** It raises the control packets from 38 to 754 per second, and two thirds of the deliveries at 200/s were of Byzantine messages. Each is within its sender's allowance, and 600 allowances add up.
3. **Overload still adds work.** At 2,000/s each node sent 703 probes and completed 80 handshakes per second, and only 1% of the time was spent following. When all nodes are equally slow, none sees that it is behind, and the senders' windows start open.
4. **The first seconds after the step.** Even with silent attackers the p99 was 11.5 s in the first three seconds, and under 3 s in the last six. With over 256 hosts, the tunnels delay the first packets to a peer that was not used lately, which may be the cause. It was not traced.

The test cannot separate the product from these hosts: a real agency has a core and a link of its own, which only the simulator provides, and only up to 512 nodes at peak.

**Wrong guesses.** That a tenth of the rate would hold under the mix. That a short computation finds the slow hosts: the stolen time moves, and after 61 hosts were left out, others lost as much.

## Full size, with the delay estimate and send windows

**Question and answer** are in [overload-full-size.md](overload-full-size.md). One run per column, of 11d403a2 with the summaries of fa136eda, on 469 of 500 four-core AMD EPYC hosts with AVX-512. A fixed computation took 4.5 to 9.6 s, 7.1 s at the median,
and left out the slowest 31 before the first run. 69 hosts ran the attackers. The network and the command are [as above](#full-size-with-relay-trees), with `--quiet-senders 10` and 35 to 40 s from the start of the processes to the load. The seed was 611 in the first run, and 612 in the others.

| | Mix, 2,000/s | Mix, 500/s | Mix, 200/s | `silent`, 500/s | Mix, 500/s, defaults |
|---|---|---|---|---|---|
| Seconds of load, of drain; vote and batch interval, ms | 60, 10; 300, 50 | 30, 25; 300, 50 | 24, 15; 400, 60 | 24, 12; 300, 50 | 30, 25; 125, 31 |
| Elapsed; limit, s | Unfinished; 60.3 | 51.5; 30.3 | 34.1; 24.3 | 27.5; 24.3 | Unfinished; 30.3 |
| Updates at every honest node | 27,426 of 69,086 | **All 15,317** | **All 4,975** | **All 12,308** | 537 of 9,452 |
| Goodput per second in the seconds 15 to 45; 30 to 60 | 539; 421 | 456; drained | | | 9; |
| Byzantine deliveries per second, beside those | 85 | 151 | 254 | 0 | 135 |
| p50, p99 at the last node, s | Never | 6.8, 24.7 | 5.9, 14.4 | 2.3, 5.7 | Never |
| p99 at the median and the 99th percentile node, s | Never | 24.7, 25.3 | 5.6, 6.3 | 1.8, 3.0 | Never |
| Longest time from the first node to the last, on one host, s | 20.9 | 8.8 | 7.6 | 2.6 | 35.9 |
| Late deliveries; other violations, all of totality and liveness | 71,063; 83,269 | 8,721; 0 | 3,833; 0 | **0; 0** | 99,406; 38,860 |
| Cores and packets/s per node | 0.25; 3,051 | 0.20; 3,100 | 0.18; 3,194 | 0.12; 2,801 | 0.23; 4,552 |
| Ingress, egress ratio; largest resident size, MB | 3.9, 6.0; 256 | 3.1, 4.9; 215 | 3.2, 4.5; 198 | 1.9, 2.9; 128 | 5.4, 9.0; 217 |
| **Phases, s: 50% of the nodes, 90%, last** | | | | | |
| Ready | 8.3, 9.9, 13.3 | 8.1, 11.7, 12.8 | 8.3, 11.7, 15.2 | 8.1, 8.4, 9.0 | 7.8, 11.3, 14.1 |
| Fence | 13.4, 20.6, 25.5 | 13.7, 20.6, 25.7 | 14.6, 21.3, 27.4 | 13.4, 19.9, 22.3 | 13.1, 20.1, 25.3 |
| Drain | Never | 21.3, 21.3, 21.5 | 9.9, 9.9, 10.1 | 3.3, 3.3, 3.5 | Never |
| **Typical update, s: 50%, 90%, last** | | | | | |
| Payload held, after any wait for the send window | 4.2, 6.2, 17.9 | 1.3, 1.7, 5.4 | 0.8, 1.0, 3.9 | 0.37, 0.46, 1.47 | 3.0, 5.7, never |
| Ready | 7.0, 8.1, 20.2 | 2.5, 3.1, 6.3 | 1.6, 1.9, 5.0 | 0.81, 0.89, 2.05 | 7.7, 11.4, never |
| Commit | 8.3, 9.6, 20.7 | 3.4, 4.0, 6.5 | 2.3, 2.5, 5.2 | 1.15, 1.21, 2.17 | 10.2, 12.9, never |
| Client | 9.1, 9.8, 21.2 | 4.0, 4.4, 7.1 | 2.8, 3.0, 5.7 | 1.42, 1.50, 2.30 | 11.4, 13.7, never |
| Client, slowest 1% of the updates | Never | 23.8, 24.0, 24.8 | 3.5, 3.9, 14.4 | 1.9, 2.0, 5.8 | Never |
| **Time of the first 90% / last 10%, %** | | | | | |
| Engine thread computing | 23 / 20 | 22 / 18 | 19 / 18 | 11 / 14 | 22 / 22 |
| Engine thread waiting for a CPU | 45 / 53 | 45 / 51 | 32 / 53 | 6 / 24 | 49 / 63 |
| Engine thread waiting for input | 33 / 27 | 33 / 31 | 50 / 29 | 83 / 62 | 29 / 15 |
| Disk | 15 / 22 | 15 / 20 | 14 / 19 | 6 / 15 | 10 / 9 |
| Uplink sending | 37 / 14 | 36 / 12 | 28 / 15 | 22 / 20 | 28 / 15 |
| Following | 2 / 61 | 0 / 64 | 0 / 46 | 0 / 9 | 1 / 29 |
| Host: nodes | 39 / 38 | 36 / 35 | 31 / 33 | 19 / 24 | 36 / 35 |
| Host: tunnels and interrupts | 38 / 40 | 40 / 43 | 41 / 44 | 39 / 40 | 41 / 44 |
| Host: stolen | 12 / 15 | 12 / 13 | 8 / 15 | 2 / 13 | 15 / 16 |
| Host: idle | 10 / 7 | 12 / 9 | 20 / 9 | 41 / 23 | 8 / 4 |
| Updates whose last node had a slower host, %; waited for others | 35; 61 | 13; 81 | 100; 0 | 100; 0 | 80; 20 |
| **Per node and second** | | | | | |
| Received packets: votes; control | 1,286; 512 | 1,354; 450 | 1,128; 494 | 1,365; 64 | 2,593; 690 |
| Queried slots; probes; handshakes | 217; 56; 2.8 | 166; 56; 2.1 | 94; 67; 2.5 | 1; 33; 0.1 | 323; 64; 7.8 |
| Pull requests; requested shards | 155; 1,799 | 162; 811 | 230; 793 | 0.4; 56 | 207; 831 |
