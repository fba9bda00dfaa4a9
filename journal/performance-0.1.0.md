# Performance of 0.1.0

The figures of the engine before its rebuild, from several commits up to 15639e2. [performance.md](../docs/performance.md) has the present ones.

## Method

Latency runs from a message's scheduled publish time to its delivery at the last connected honest node. The workload has a mean payload of
4.3 KB. `wan` has round trips of 20 to 160 ms, 0.5% loss, MTU 1,500 and 200 Mbit/s links. [harness.md](../docs/harness.md) has the commands
and the report's definitions. 20% of the nodes are Byzantine, except in the comparison with other libraries and the interface timings.
Unless stated, each figure is one run of a release build on AMD EPYC virtual machines. The figures come from several commits. The journal names them and lists the other runs.

| Setup | What runs | Details |
|---|---|---|
| Hosts | Real processes on many 4- or 8-core hosts, with MTU 60,000, longer intervals than the default and no link cap unless stated. Clocks differ by tens of ms. | [journal](full-scale.md) |
| Local | Real processes on one 32-core machine with one disk, on an emulated `wan` | [benchmarks](benchmarks.md), [faults](real-process-faults.md) |
| One node | `bench-node`: one real node under full-size traffic from modeled members, MTU 60,000 | [journal](cpu.md) |
| Simulated | The protocol and log on a simulated `wan` and disk | [simulator.md](../docs/simulator.md) |

## Targets

| Measure | Required | Goal | Measured | Setup | Result |
|---|---|---|---|---|---|
| p99 under the worst behavior | 2 s | 1 s | Collapse at full size | Hosts | **Missed** |
| | | | 1,259 ms with `mixed`, of which some floods do not start; `flood` did not fit in memory | Simulated, 5 s | Met for `mixed`; goal missed |
| p99 while 5% crash | 2 s | 1.2 s | 1,759 ms at 300 nodes; over 3 s at 1,000 | Hosts | **Missed** above 300 nodes |
| | | | 1,271 to 1,999 ms; **2,272** with `flood`. Returned nodes count too | Simulated, 512 nodes, each behavior | **Missed** for `flood` |
| p99 with 5% on satellite, other nodes | 2 s | 1.2 s | 1,063 ms; a few messages undelivered at the end | Local, 50 nodes | Partly met |
| p99 at satellite nodes, 100/s | 5 s | 2 s | 1,330 ms | Local, 50 nodes | Goal met |
| Back to 2 s after a burst | 10 s | 3 s | At once; the worst second had a p99 of 2,000.3 ms; nothing lost | Local, 50 nodes | Goal met |
| Catch-up after 4 s offline at peak | 5 s | | 3.2 s at 50 and at 300 nodes, 9.5 s at 1,000 overloaded ones; 3.7 to 4.2 s simulated with a sample of 512 | Local, hosts | Met up to 300 nodes |
| Catch-up of a small backlog | 5 s | 2.5 s | 0.47 s after 600 s offline | Simulated | Goal met |
| Catch-up of 60 s of peak traffic | 70% of spare link speed | 5 s uncapped | 27.2 s; 3.7 s uncapped | Simulated | Goal met |
| CPU per delivery | 130 µs | 90 µs | 104 to 123 µs in 8 runs, median 111 | One node | Goal missed |
| Packets/s received | 7,000 | | 5,020 | One node | Met |
| Ingress / egress ratio | 2 / 2.8 | 1.75 / 2.2 | 1.77 / 2.53 with `silent`; 1.89 / 3.55 with `mixed` | Simulated | Egress **missed** under attack |
| Memory under attack | 512 MB, flat | 200 MB | 159 to 177 MB from minute 3 to 10. A 20-minute run rose from 186 to at most 210 MB. At most 344 MB on overloaded hosts | Local, 30 nodes | Limit met; **rises** by 1 to 2 MB per minute |
| CPU relative to the better library | 0.5 | 0.33 | 0.45 to 0.49 | Local | Met narrowly |
| Rate relative to the better library | 2 | 3 | 1.1 to 1.25 | Local | **Missed** |

## Latency

| Setup | Nodes, messages/s | Behavior | p50 ms | p99 ms | Outcome |
|---|---|---|---|---|---|
| 506 hosts, `wan` delay and loss, 72 s, 5% crash | 3,000, 2,000 | `mixed` | | | Collapsed; a node delivered a third of the messages |
| 247 hosts, the same | 3,000, 700 | `silent` | 1,388 | 1,679 | All 50,554 delivered everywhere; no violation |
| 180 hosts, 3 sites, 60 s, 5% crash | 1,000, 2,000 | `mixed` | | | Four hosts fell far behind, and all after the crash |
| 52 hosts, the same for 30 s | 300, 2,000 | `mixed` | 945 | 1,686 | All 60,188 delivered everywhere; no violation |
| 68 hosts, 80 ms, 5% crash, default intervals | 300, 100 | Each but `silent` | | 769 to 1,430 | No violation |
| 12 hosts, 80 ms, MTU 1,500, 200 Mbit/s, one crash | 12, 2,000 | `mixed` | | 2,583; 908 before the crash | All 80,211 delivered; recovery took 9.4 s with the catch-up of 0.1.0 |
| Local, `--faults mixed`, 15 s; three runs for `lie` | 50, 2,000 | Each | 721 to 931 | 1,307 to 1,535 | No violation |
| The same; three runs for `flood` | 300, 100 | Each | 621 to 1,001 | 907 to 1,545 | No violation |
| The same on a machine with slow page faults, three runs | 300, 100 | `flood` | 1,070 to 1,118 | 1,774, 1,861 and **2,502** | No violation; the first second is the slowest |
| Local, 10 minutes | 30, 2,000 | `withhold,flood` | 745 | 1,321 | All 1,201,119 delivered; no violation; disk at most 292 of 300 MB |
| Simulated, 15 s, `--full-quorums --faults crash` | 512, 2,000 | Each | 924 to 1,543 | 1,271 to 1,999; **2,272** with `flood` | No violation; totality within 4.1 s |
| Simulated, 2 s | 3,000, 2,000 | `silent` | 715 | 946 | No violation; from a model without batch sleeps |
| Simulated, 5 s | 3,000, 2,000 | `mixed` | 1,011 | 1,259 | No violation |

## Cost

Samples against full quorums, simulated:

| Nodes, messages/s | p99 ms | Ingress ratio | Packets/s |
|---|---|---|---|
| 1,000, 500 | 768 against 828 | 1.91 against 2.98 | 3,711 against 7,203 |
| 3,000, 50 | 702 against 830 | 5.5 against 26.7 | 3,613 against 20,533 |

The `baseline` tag against commit 2798163: local, `silent`, medians of three alternating runs. The p99 ranges overlap.

| Nodes, messages/s | p99 ms | CPU µs per delivery | Memory MB |
|---|---|---|---|
| 50, 2,000 | 1,019 to 1,012 | 113 to 99 | About 67 to 114 |
| 300, 100 | 677 to 635 | 788 to 883 | 19 to 44 |

## Other libraries

The same workload and cores, on loopback. The libraries sign and encrypt, but do not vote, order or write to disk. CPU figures are µs per delivery,
as medians of three runs. The [journal](peers.md) has the tuning and commands.

| | Nuhaven | iroh-gossip | gossipsub |
|---|---|---|---|
| CPU, 50 nodes, 1,000/s | 82 | 168 | 439 |
| CPU, 50 nodes, 2,000/s | 67 | 140 | 285 |
| CPU, 100 nodes, 500/s | 128 | 267 | 472 |
| CPU, 100 nodes, 2,000/s | 72 | 159 | 255 (one run) |
| p99 ms, 50 nodes, 1,000/s | 255 | 482 | 24 |
| Highest rate within 2 s, 50 nodes | 5,000 | 4,000 | 1,500 (one run) |
| Highest rate within 2 s, 100 nodes | 2,500 | 2,000 | 1,031 (one run) |

gossipsub ran in a separate series. At 100 nodes iroh-gossip has an active view of 7, without which it does not reach every node.

## Interfaces

Real processes on one machine unless stated. The [journal](benchmarks.md#api-cli-and-restart) has the API and log commands.

| Operation | Time |
|---|---|
| Publish on an idle network of 10 nodes, p50 | 6.3 ms by HTTP, 10.8 ms by CLI; 27 ms by HTTP with 100 nodes |
| Sequential publishing, p50 | 40 ms by HTTP, 34 ms by CLI |
| 100 and 1,000 subscribers at 200/s, p99 | 216 and 234 ms |
| Replay of 1,000,000 records | 1.9 s |
| Opening a 1 GB and a 10 GB log | 50 and 19 ms, on a build that loaded no index of a closed segment at start-up |
| Cold start | 2.6 s for 3,000 nodes on 247 hosts; on one machine, 8.2 s for 1,000, and 91 s for 3,000 with a vote interval of 10 s |
| Idle node among 10 | 0.12% of a core, 532 B/s |
| Only 1 KiB at 2,000/s, only 64 KiB at 130/s, p99 at 50 nodes | 595 and 1,222 ms |

## Bottlenecks

- **Full size.** A 4-core test host spent about half of its CPU on packet tunnels and stolen time, and its five or six nodes used the rest. Smaller hosts, a vote
  interval of 300 ms and less repair traffic were not enough.
- **Overload.** A node that lacks CPU trades latency for CPU time. A burst of 10 s of peak traffic from all senders takes about 11 s to drain ([simulated](send-window.md#bursts-of-all-senders) at 128 nodes, on an earlier build).
- **Slow disks.** In [simulations](slow-disks.md), 200 ms per fsync gives a p99 of 2.3 s at 128 nodes. With 1 ms per read and no page cache, a wiped node among 20 needs 3.3 s at peak.
  Reads that delay fsyncs were not measured.
- **Uplinks.** With 20% of the members relaying nothing, honest uplinks of 200 Mbit/s are 75 to 90% used in simulated `mixed` runs with a sample of 512, a quarter of the link by votes. Messages then queue at each hop,
  which is [the bottleneck for the goal of 1 s](full-size-latency.md). A [flood](full-uplinks.md) fills them.
- **CPU.** The profile is flat: the kernel's packet handling and vote counting take about a quarter each.
- **Highest rate.** The one shared disk writes at most 1.7 GB/s. On tmpfs, which is not durable, the ratio to iroh-gossip is at most 2.0.

