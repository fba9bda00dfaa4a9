# Measurements that show overload

The harness reported good figures for an engine that collapses. It gave honest members at least ten times the attackers' quota and fitted the budget to the workload.
It could not starve a node, and it reported one latency with no hint of where the time went.

## Engine 15639e2 under the new benchmarks

`tools/benchmarks/rows.py NAME`, seed 1, 20 s of load, MTU 1,500, real processes on one 32-core Xeon. Each row is a single run. Other jobs kept the machine 45 to 99% busy, so the times are noisy.
"Infinite" means that over 1% had not arrived when the drain time of 5 to 30 s ended.

| Benchmark | Load, messages/s | Goodput | p99 ms | Quiet senders' p99 |
|---|---|---|---|---|
| `starved-node`, no limit (0.31 cores) | 2,000 | 2,011 | 774 | |
| 60% of that CPU | 2,000 | 168 | Infinite | |
| 45% | 2,000 | 124 | Infinite | |
| `overload-cpu` | 1,200 | 1,335 | 5,473 | 5,017 |
| | 4,800 | 666, ratio 0.50 | Infinite | Infinite |
| `overload-link` | 225 | 233 | 1,369 | 1,076 |
| | 900 | 169, ratio 0.72 | Infinite | 14,611 |
| `overload-disk` | 375 | 373 | 1,267 | 1,153 |
| | 1,500 | 37, ratio 0.1 | Infinite | Infinite |
| `step` | 2,000 | All | 773; 877 in the worst second | |
| `default-member` | 200 and 1,000 | 501 messages in 25 s at both rates | Infinite | |
| `burst` | 10,000 for 5 s | All | 5,201; back within 2 s after 6 s | |

Two earlier runs of the link benchmark at 225 messages/s had a p99 of 3.3 and 5.1 s. The starved node spent 1,111 µs per delivery instead of 153, and its socket dropped 62,451 datagrams.
The step at 20 nodes does not show the slow start of larger networks.

## Choices

| Question | Tried or considered | Chosen |
|---|---|---|
| Quota classes | The two shipped quotas. A hub has 2,048 times the default byte rate, so one Byzantine hub would outweigh 2,000 members. Not built. | Steps of eight, with the documented eight times of headroom |
| Equal shares for attackers | Raising their quotas after choosing them, which makes the roster depend on them. A trace leaves no other way. | Fix the roster, then choose attackers within each class |
| CPU limit | A cgroup needs privileges. A core shared with busy loops gives a share that depends on other jobs. | SIGSTOP and SIGCONT from the process's CPU clock. Limits of 0.185 and 0.139 cores gave 0.186 and 0.139 |
| Capacity | The highest rate with a p99 within 2 s. Under the CPU limit that was 450 messages/s, and four times as much had a goodput ratio of 2.6, because larger batches are cheaper. | The highest rate of which 95% arrives |
| Goodput | The mean over nodes. It gave ratios of 0.99 (CPU) and 0.95 (link) while the slowest nodes were far behind. | Arrival at the last reachable node |
| Retries after 429 | Each refused publication retried five times a second. At 1,000 messages/s of a default member, the nodes used 6,856 µs per delivery. | At most 64 retrying requests per node: 1,637 µs |
| `udp_drops` | The host's counters in /proc/net/snmp. The parser needs a UDP-Lite section, which the kernel did not have, and its error was ignored. | The `drops` column of the nodes' own sockets |

## The stricter checker

In 150 simulated fault schedules, engine 15639e2 broke a new rule in 20. The first violation was an id under `links` that the node had only as a gap in 12, an intact honest sender's update out of order or marked
`late` in 7, and a gap that a reachable node could fill in one.

A gap is judged from observations, not from the retention settings: the harness asks each node for its oldest record, and a node that still had the message after the gap proves it wrong. A holder on another host is not seen.
An intact sender's order is that of each update's first signing, because a node may deliver some updates from the original chain and others from the second one.
