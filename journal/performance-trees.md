# Performance with relay trees

The figures of release 0.7.0 and earlier. [performance.md](../docs/performance.md) has the present ones.

The target is 3,000 nodes at 2,000 messages/s with 600 Byzantine nodes on a wide-area network: a p99 of 2 s, with a goal of 1 s. **It is not reached.**
In the scale model, where each node has the load of the full size, the p99 is within 2 s with silent attackers, and over 10 s under all attacks at once.
This release has not run with 3,000 processes. One [simulation](../docs/simulator.md#large-networks) of 3,000 nodes at 2bacb98, with silent attackers and 5% slow nodes, had a p99 of 5.4 s; its 5 s of load began before all nodes were ready.

## Method

Latency runs from a message's scheduled publish time to its delivery at the last connected honest node. The workload has a mean payload of 4.3 KB, and starts as a step from idle.
[harness.md](../docs/harness.md) has the commands and the report's definitions. Unless stated, a figure is one run of a release build of commit 518e1fc.

| Setup | What runs | Details |
|---|---|---|
| Scale model | 512 processes with `--full-quorums`, 20% Byzantine, on 88 shared four-core hosts, none left out. Round trips of 20 to 160 ms, 0.5% loss, MTU 60,000, pacing at 200 Mbit/s. Vote and batch intervals of 200 and 25 ms instead of 125 and 20 | [journal](scale-model.md) |
| One node | `bench-node`: one real node under full-size traffic from modeled members; three alternating runs | [journal](cpu-per-delivery.md) |
| Local | Real processes on one shared 32-core machine with one disk. The overload rows and the starved node ran on a draft of 4662d0d | [journal](overload.md) |

`mixed` includes attackers that are hubs and flood at their quotas.

## Targets

| Measure | Required | Goal | Measured | Setup | Result |
|---|---|---|---|---|---|
| p99, `silent`, 20 s | 2 s | 1 s | 1.92 s; 1.76 s with default intervals on 176 hosts. 0.1.0: 2.83 s | Scale model | Met |
| p99, `mixed`, 1,000/s, 20 s | 2 s | 1 s | 2.72 s; under 2 s after the first 4 s | Scale model | **Missed** |
| p99, `mixed`, 60 s, 5% crash | 2 s | 1.2 s | 14.4 s, p50 2.2 s, all 119,803 delivered. With the later send window: 23.6 s on slower hosts, 11.5 s on 176 hosts | Scale model | **Missed** |
| Catch-up after that crash | 5 s | | 8.8 s, which violates totality | Scale model | **Missed** |
| Rate of 1 KiB messages within 2 s | 6,000/s | 10,000/s | p99 3.58 s at 6,000/s | Scale model | **Missed** |
| A node with 60% of a voter's CPU, its p99 | 2 s | The same at 45% | 1.7 s; 3.3 s on a saturated host. At 45% it collapses | One node, single runs | Met narrowly |
| Goodput at four times the capacity: CPU / link / disk | 0.8 | 0.95 | 1.07 / 1.22 / 1.29. The CPU case violates totality | Local | Met |
| The same, a quiet sender's p99 | 2 s | 1.2 s | 10.5 / 1.8 / 4.1 s | Local | **Missed** |
| Worst second after a step from idle | 2 s | 1.2 s | 0.87 to 1.6 s; up to 9.3 s on a saturated host | Local | Met |
| Burst of 10,000 messages/s | Back within 10 s | 3 s | Nothing lost, p99 1.9 s; 13 s on a saturated host | Local | Met |
| One default member, 10 minutes | 200/s | 1,000/s | p99 1.18 s at 1,000/s, at ad2fe9a | Local | Goal met |
| Catch-up after 4 s offline at peak | 5 s | | 4.6, 5.4 and 6.2 s | Local | **Missed** |
| CPU per delivery, over 0.1.0 | 0.75 | 0.5 | 0.99: 115 µs without AVX-512 IFMA. With it, on another machine, 88 against 83 µs | One node | **Missed** |
| Growth of a node's CPU under attack | 20% | 10% | 68% with `mixed`, including the attackers' messages | Scale model | **Missed** |
| Vote bytes, over 0.1.0 | 0.75 | 0.55 | 0.71 | One node | Met |
| Ingress / egress ratio | 1.75 / 2.8 | 1.5 / 2.2 | 1.32 / 1.93 with `silent`; 1.71 / 2.49 with `mixed` | Scale model | Met |
| Memory under attack | 512 MB, flat | 150 MB | 271 MB. Over 29 minutes at 10 local nodes and 500/s, the largest rose from 83 to 121 MB in 12 minutes, and then stayed below 127 MB | Scale model | Met in these runs, [not in the worst case](../docs/bounds.md#memory) |
| CPU over the better library | 0.5 | 0.33 | 0.55 at 50 nodes, 0.51 at 100 | Local | **Missed** |

Not measured for this release: satellite nodes at peak, the highest rate relative to other libraries, and the `baseline` tag. The journal has [the figures of 0.1.0](performance-0.1.0.md).

## Latency by stage

Scale model, p50 / p99 in ms.

| Until | `silent` | `mixed` with a crash |
|---|---|---|
| Signed | 10 / 57 | 12 / 2,228 |
| Delivered at the first node | 883 / 1,171 | 1,409 / 11,340 |
| At the median node | 99 / 116 | 77 / 125 |
| At the last node | 67 / 321 | 230 / 1,903 |
| At the last client | 84 / 597 | 142 / 923 |
| Total p99 at the median / 99th percentile node | 1,286 / 1,593 | 11,513 / 11,810 |

## Bottlenecks

- **A hub under attack.** Each dropped message blocks its sender's later ones, and the send window takes that wait for overload.
- **Busy hosts.** Under `mixed`, latency rises steeply once the hosts lack spare CPU, and following nodes on a starved host keep falling behind.
- **Floods within hub quotas** raise the traffic by almost half, which lengthens every hop and every catch-up.
- **CPU.** Votes take 25 µs per delivery, the kernel 16, and signatures and hashes 11.
