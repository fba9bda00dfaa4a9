# Thousands of real nodes

The aim was 3,000 processes at 2,000 messages/s with 600 `mixed` attackers. **It was not reached.** Each run below took place once, on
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

At 3,000 nodes and 2,000 messages/s, 2 simulated seconds take 51 GB. Five seconds were stopped at 90 GB (`silent`) and ran out of memory at 119 GB (`mixed`).

## Vote interval

Simulated, 400 nodes, `wan`, `mixed`, 3 s. The default for large samples stays at 125 ms, since 80 ms exceeds 7,000 packets/s there. [cpu.md](cpu.md) has the CPU side.

| Interval, ms | 60 | 125 | 250 | 400 |
|---|---|---|---|---|
| p50, p99 ms | 802, 1,119 | 851, 1,415 | 1,097, 1,559 | 1,544, 2,245 |
| Packets/s at MTU 1,500 | 7,908 | 5,498 | 3,760 | 2,699 |
