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

## Exact rules

The [manual](../docs/harness.md) has the summary.

### Workload and roster

Half of the messages cite 1 to 3 earlier ones, with a mean age of 5 s. 30% of the citations go to every thousandth
message. A tenth of the replies also cite the latest Byzantine sender's message that their node has delivered.
With `--retention-bytes`, a client omits a link that its node has pruned; `pruned_links` counts these.

Byzantine members hold the same share of each class, rounded towards the larger quotas. In a trace, an honest member's usual traffic is its
mean over the trace, and the Byzantine members get the same distribution of classes.

With `--quotas classes`, the roster divides the budget into reserved rates in proportion to usual traffic. The workload's Zipf distribution covers only the honest
members, so of each five consecutive ranks, four get the next four Zipf weights and the fifth gets their mean. The adversary takes its hubs from those fifth ranks, and so holds
about a fifth of the rates. Its floods still offer their whole quota. At 2,000 messages/s on 200 Mbit/s, the honest members are about 5% above their rates.
In a trace, each Byzantine member gets the mean rate of an equal part of the honest ones. Quiet senders, and members without traffic, count as one message of 1 KiB per second.

### Report

A client follows each honest node's log without payloads, and resumes from its cursor after a restart. After the timed
phase it searches each stored log for the messages that its node confirmed and its stream has not shown. One that is there counts as
`stored_unstreamed_confirmations`, and violates `totality` if it is overdue. The client then reads the retained log again with headers and payloads, for at most `--verify-timeout`.

The [oracle](../docs/oracle.md#rules) judges the requests and the streams. It takes reachability from the fault schedule, never from a node's own view. Live
traffic counts as 1.75 bytes per payload byte, and a link without a cap as 1 Gbit/s.

| Field | Meaning |
|---|---|
| `p99_ms_by_size`, `p99_ms_by_phase`, `p99_ms_by_second` | `latency_ms` by payload size, relative to the faults, and by scheduled time. |
| `worst_second_p99_ms`, `quiet_sender_p99_ms` | The maximum of `p99_ms_by_second`; the p99 of messages of up to 1 KiB from senders that average at most 2 messages/s. |
| `node_p99_ms`, `slowest_nodes` | Percentiles, over nodes, of each node's own p99; the ten highest. They omit senders with an outage, and replies from other hosts. |
| `stage_ms` | For up to 2,000 evenly spaced messages, consecutive parts of `latency_ms`: until the signed `timestamp`; until `delivered_at` at the first, the median and the last node; until the last client has it, which includes the fsync of the delivery record. `merge` has only the time table. |

`partly_verified_logs` counts the logs that `--verify-timeout` cut short.

### Time table

| Part | How it is measured |
|---|---|
| Elapsed time | From the start of the schedule until the last client has the last update. |
| Limit | An update needs a direct transfer and three rounds of immediate votes between the sites, with all members voting. The run also needs its schedule, or the time that its payloads fill a downlink. On real networks, give the delays with `--site-round-trips-ms`. |
| Phases | When half of the honest nodes, 90% and all had finished: the cold start, from the start of the processes; the drain, from the end of the schedule; recovery, from each node's return. |
| Path | The same three times for each stage of an update, from the start of its clock. Each is given for the median update and for the 99th percentile. Nodes [log](../docs/monitoring.md#logs-and-shutdown) one update in 128, and about 1,000 at most are used. |
| Waits | The mean time before each stage. An update that never reached a stage waits for it until the clients stop, so a collapsed run shows where it stalled. |
| Shares | Of the schedule's time. Threads and hosts come from `/proc`, the disk from the node's commit time, and the uplink from the bytes sent at the pacing rate and from its queue once per second. |
| Last nodes | The nodes whose clients were last, and the use of time in which each exceeds the median node most, by at least 10 points. Waiting for a CPU or stolen time is a `slower host`, and a busier uplink is `more work`. More computing is `more work` with 10% more packets, and otherwise a `slower host`. Without an excess, the node was `waiting for others`. |

Waits and shares are means over the first 90% of the nodes, over the rest, and for the last one. Nodes and senders with a fault or a satellite link count only in the cold start and in recovery.
An update that was never signed is not in the path, and makes the drain endless.

### Several hosts

`merge` checks between hosts:

- every workload message's delivery at every node, and the 5 s limit, from each host's worst latency per message;
- that all hosts delivered the same slots with the same records, from digests in 128 buckets of senders. If Byzantine
  senders' messages were still in flight at the end, those buckets are compared by count; `unequal_digest_buckets` says
  how many.

A missing summary is a violation. The other hosts' figures are still reported.

Merged latencies are rounded up by at most 3% (25% above 9 s, and more if the summaries would exceed `--max-summaries-mib` in total even with counters for every 10 s). They
also contain the offsets between the hosts' clocks, usually tens of milliseconds.

### One node

At 3,000 members the node has 512 voters, 512 subscribers, 30 partners and about 96 other members in its stripe. Each voter
receives a message after its own `wan` delays, and has its own frame phase. The node publishes nothing, no packet is
lost, no member is Byzantine, and a link that its sender could not have delivered yet is omitted.

The report covers the last three quarters of `--duration`: goodput, CPU per delivery by thread, packets, vote bytes, UDP drops, peak memory and the
node's counters. `max_latency_ms_by_second` shows the recovery after `--pause-ms`. `latency_ms` covers the whole run, and counts an undelivered message as infinite. CPU includes the kernel's loopback delivery of the packets that the node sends. The exit status is 0 only if
every message is delivered once, in causal order.

### Benchmarks

| Name | Runs | Result |
|---|---|---|
| `starved-node` | `bench-node` without a limit, then with 60% and 45% of the CPU that it used | `p99_ms`, `goodput_per_second` |
| `overload-cpu`, `overload-link`, `overload-disk` | 20 nodes, each with 0.08 cores, 20 Mbit/s or 2 MB/s of writes. A search finds the highest rate of which 95% arrives as goodput, unless `--capacity` gives it. One run offers that rate and one four times as much | `goodput_ratio`, `quiet_sender_p99_ms` |
| `step` | 20 nodes on `wan`, 4 of them silent, from idle to 2,000 messages/s | `worst_second_p99_ms` |
| `default-member` | One member of 10 with the default quota sends 200, then 1,000 messages/s of 1 KiB | `p99_ms` |
| `burst` | 20 nodes on `wan` at 500 messages/s, with 10,000 messages/s of 1 KiB for 5 s | `delivered_everywhere`, `seconds_back_to_2_s` |
| `satellite` | 2 of 40 nodes on satellite links: 100 messages/s, the same with 1,000/s of 1 KiB for 5 s, and 2,000/s | `satellite_p99_ms`; `p99_ms` of the others |
| `catch-up-peak`, `catch-up-small`, `catch-up-large` | One of 20 nodes on `wan` is down for 4 s at 2,000 messages/s, 60 s at 10/s, or 30 s at 1,000/s | `max_recovery_ms`; `spare_link_share`, the backlog's payload rate over the link speed that live traffic leaves |
| `highest-rate` | 20 nodes on `wan`, 4 of them silent. A search, to within 15%, with 1 KiB messages | `highest_rate` within a p99 of 2 s |
| `node-count` | `bench-node` with 300 to 5,000 members, three times | `cpu_us_per_delivery` |
| `peers-cpu`, `peers-rate` | Nuhaven, iroh-gossip and gossipsub at 50 and 100 nodes: three alternating runs at 1,000 messages/s, or a rate search. Build `peers/` first | `cpu_us_per_delivery`, `delivered_share`, `highest_rate` |
| `baseline` | 50 nodes at 2,000 messages/s and 300 at 100/s, on `wan`. It also works with a `--harness` of the [baseline](baseline.md) | `p99_ms`, `cpu_us_per_delivery` |

### Link emulation

The harness wraps each node's socket in an `EmulatedSocket`. The sending process applies its uplink limit. The receiving
process applies its downlink limit, the path's delay, up to 10% of extra delay, and loss. Each link queues 100 ms and at
least 128 KiB. Loss is drawn per datagram and jitter per segmented send. The delay starts when the kernel received the datagram.
