# Thousands of real nodes

The aim was 3,000 processes at 2,000 messages/s with 600 `mixed` attackers. **It was not reached.** Each run below took place once, runs 1 to 8 on
248 virtual 8-core AMD EPYC hosts in 8 sites with the `wan` delays and 0.5% loss, MTU 60,000, direct writes and no link cap. Honest nodes ran the
`nuhaven` binary. From run 4 on, one host that had lost its links in run 3 was left out.

## The hosts' network

The hosts exchange packets through user-space tunnels. A plain UDP test among all of them carried 25,000 packets/s of 1.5 KB, or 8,000 of 15 KB, per host, but the first
already added 17 ms. Under the product's traffic a host received about 30,000 packets/s and sent 90 to 110 MB/s, with 6 to 15 MB queued in its
tunnels, while a quarter of its CPU was idle. Twelve full-size nodes need 65,000 packets/s and 170 MB/s at the default vote interval.

## Runs

| | Nodes, messages/s, attack | Vote interval | Result |
|---|---|---|---|
| 1 | 3,000, 2,000, `mixed` | 200 ms | Nothing delivered; 58% of the datagrams did not arrive. The nodes had 1 s to start, by mistake. |
| 2 | 3,000, 2,000, `silent` | 300 ms | Worked for 3 s, then collapsed: 27% delivered. |
| 3 | The same, with fewer packets (first half of 4d31873) | 300 ms | 97% delivered at the median host, many seconds late. The tunnels were full. |
| 4 | 1,000, 2,000, `mixed`, 72 s | 102 ms | 243 hosts kept up. Four fell up to a minute behind. |
| 5 | 3,000, 200, `mixed` | 300 ms | Collapsed at 3,700 packets/s per node; under 5% delivered at the median host. |
| 6 | As 4, with all of 4d31873 | 150 ms | The same four hosts fell behind. Ingress 1.58 instead of 1.77, slowest recovery 6.8 s instead of 13.3. |
| 7 | 3,000, 700, `silent`, 72 s, 150 crashes | 300 ms | All delivered, no violation, p99 1,679 ms. |
| 8 | As 4, attackers on 47 hosts of their own | 102 ms | Again 1 s to start, so a cold start under attack. All but one node caught up; that one stayed 13,000 messages behind or more. |

## What they showed

- **Repair traffic turned saturation into collapse** (run 2). Stalled slots were queried at 1.5 to 2 MB/s per node, lost frames were requested again, and every
  batch on a push link was followed by a tail probe and a report. Spacing all of these cut the packets of a healthy second from 2,400 to 2,000 and the
  control bytes under overload to a fifth. They were not measured apart.
- **A slow downlink looked like bad parents** (run 4). The node replaced them all and pulled what was already on its way. It now replaces at most 8 parents at
  once and delays pulls while they produce duplicates.
- **Wrong guess: the four hosts were weak.** Each held a `flood-pull` attacker, whose replies filled the link that it shared with three honest nodes. Hence `--byzantine-hosts`.
  Run 5 had the same placement, so it does not separate that effect from the packet limit.
- **The catch-up window could shrink below the live rate** (run 8). That cause is inferred from a fetch rate of 600 to 1,700 messages/s. The window now has a floor of 256 on fast links. No budget
  remained to repeat the run at this size.

## Four-core hosts

A host's tunnels run on two threads, whatever its size. In a UDP test against 50 peers, an 8-core host lost 6 to 12% at its twelve nodes' load. A 4-core host carried its six nodes'
load (30,000 packets/s and 83 MB/s each way) for 1.6 cores. These runs therefore used 4-core hosts, `mixed` at 2,000 messages/s, attackers on hosts of their own, a crash of 5% for 4 s, batch intervals of 40
to 50 ms, MTU 60,000 and pacing at 300 or 400 Mbit/s. Run 11 had all eight sites. The others had three, with round trips of 20 to 160 ms, and run 9 also five hosts without delay.

| | Commit | Nodes, hosts, length | Vote interval | Result |
|---|---|---|---|---|
| 9 | af1522a | 300, 52, 30 s | 120 ms | All 60,188 delivered, no violation, p99 1,686 ms, recovery 3.2 s, 105 µs, ratios 1.35 / 2.37. |
| 10 | 7395bb6 | 1,000, 171, 30 s | 190 ms | Started 8 s late by mistake, and never recovered. See [relay-load.md](relay-load.md#a-network-wide-burst). |
| 11 | a670999 | 3,000, 506, 72 s | 300 ms | **Overloaded from the first second.** A node delivered 46,800 messages on average, of about 144,000 scheduled; 498 reached all. At most 305 MB. |
| 12 | bc5d7d5 | 1,000, 180, 60 s | 250 ms | **Failed.** For 45 s the median host had a median latency of 1.4 to 1.6 s, but four hosts with no idle CPU fell ever further behind. After the crash all were 3 to 7 s late. 21,082 of 104,314 reached all. |

Runs 10 to 12 reported only totality and liveness violations. Before run 11, a UDP and CPU test ranked the 512 hosts, whose speeds differed by a factor of 3 between the 5th and 98th
percentile. The worst 6 were left out and the next 70 ran the attackers, which may have weakened the attacks.

In run 11, a host needed about 2 of its 4 cores for tunnels and stolen time, and the median host had 4% idle by the third second. The product added to that:

- **The first seconds cost double.** A node sent 6,200 packets/s instead of 3,300, because it queried at the rate of an idle network until it had sent four frames
  within four intervals. Arrivals now mark the network as busy (bc5d7d5). Simulated at a sample of 512, the peak fell from 5,879 to 4,172 packets/s. Run 12 got through its start, but
  it also had a smaller sample. The four frames that may follow an idle period at once remain.
- **Overload makes votes larger.** Frames grew from 1.4 to 5.1 MB/s per node, probably because bitmaps span all open entries and throttled senders get small groups.
- **A node without CPU keeps all its duties.** It neither unsubscribes nor sheds repair traffic, and its timed-out pulls grew to 1,700 per second on average.

Whether the product meets the target with a core per node is not known from real runs.

## 3,000 processes on one machine

`run --nodes 3000 --rate 0.5 --duration 6` on 32 cores needs about two million handshakes. With a vote interval of 5 s it was not ready after 100 s: each process ran so rarely that it repeated
its probes and took the gaps for pauses. With retries spaced by the vote interval (7395bb6) and an interval of 10 s, all were ready after 91 s and delivered both
messages within 15.2 s. Eleven deliveries missed totality's 5 s, which that interval cannot meet.

## Smaller clusters

These had a uniform round trip of 80 ms and a crash of 5% of the nodes, at about 275fd88. The 300 nodes ran on 68 hosts, with the attackers on 12 of their own.

| Nodes, messages/s, attack | p99 ms before, during, after the crash | Slowest recovery | Notes |
|---|---|---|---|
| 300, 2,000, `mixed`, 72 s | 796, 974, 4,145 | 5.5 s | Late totality at restarted nodes; 126 µs; ratios 1.39 / 2.29; 196 MB |
| The same for 26 s, larger fetch window | 891, 974, 3,907 | 5.5 s | No clear gain, so reverted |
| 12, 2,000, `mixed`, MTU 1,500, 200 Mbit/s | 908, 1,271, 2,907 | 9.4 s | 146 µs; ratios 1.35 / 2.05. Failed before 275fd88, with a single stripe |

At 300 nodes and 100 messages/s, no run had a violation and recovery took at most 2.05 s. The p99 was 769 ms for `drop`, 840 `delay`, 891 `equivocate`, 1,430 `withhold`,
918 `lie`, 974 `flood` and 918 `mixed`. The `silent` run reported authenticity and liveness violations and is not counted: its slots show that the previous run's nodes, with the same keys, were still running.

## Found in the simulator beforehand

A liar that stated a false id for a future slot made that name resolve. Honest voters' groups then mismatched instead of waiting, and were never retried. Fixing it (c00cee1, which also announces fewer held messages) took
the `mixed` p99 at 600 nodes on 1 Gbit/s links from 983 to 750 ms. Announcing *every* held message had made it worse at 1,000 nodes (1,603 to 1,780 ms).

[simulator-memory.md](simulator-memory.md) has what it took to simulate the full size. With the settings of run 11 (280 and 40 ms) and spare CPU, 4 s of `mixed` had a p99 of 1,555 ms and no violation. Its peak of 8,290 packets/s went unnoticed.

## Vote interval

Simulated, 400 nodes, `wan`, `mixed`, 3 s. The default for large samples stays at 125 ms, since 80 ms exceeds 7,000 packets/s there. [cpu.md](cpu.md) has the CPU side.

| Interval, ms | 60 | 125 | 250 | 400 |
|---|---|---|---|---|
| p50, p99 ms | 802, 1,119 | 851, 1,415 | 1,097, 1,559 | 1,544, 2,245 |
| Packets/s at MTU 1,500 | 7,908 | 5,498 | 3,760 | 2,699 |
