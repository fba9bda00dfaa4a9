# The real transport and CPU time in the simulator

## Problem

The simulator reported a p99 of 1.3 s at full size for an engine that collapsed on real machines. CPU time was free, and a transport model gave
votes strict priority on both links. Two faults of real processes were therefore invisible:

- A full-size node with 0.11 to 0.145 core, where it needed about 0.2, delivered 12 to 55 of 2,000 messages/s in five of seven runs.
- A network that was offered two or four times its capacity delivered less than at capacity, and needed 38 to over 100 s to recover.

## Options

| Option | Verdict |
|---|---|
| Charge the measured CPU time of each simulated node | Not built. It is not deterministic, and thousands of nodes in one process have other cache misses than a daemon |
| Count instructions | Not built. The virtual machines have no performance counters |
| A fixed cost per unit of visible work | Chosen. It misses work that has no unit |
| A null cipher, so that datagrams can refer to shared payloads | Not built. Datagrams in flight are tens of milliseconds of traffic, so deduplicating reassembled packets is enough |

The real transport raised the CPU time of 60 schedules from 60 to 99 s (single runs, busy machine). Handshakes are about an eighth of the
profile, and the rest is flat. 1,000 idle nodes, which count 769,000 handshakes in both roles together, take 3.4 GB.

## Calibration with the engine of 15639e2

`bench-node --duration 8`, three runs of eight settings, and two runs with the node beside five busy loops on one core. The machine had a load
of about 45 on 32 cores, and the first row below cost 147 µs per delivery against 105.5 µs on a quiet machine. All measurements are scaled by that ratio.
There are more costs than settings, so the fit starts from the shares of a profile and penalizes moving away from them. Single costs are therefore
estimates; only their sums are measured. The table shows the data of the fit, not held-out runs.

| Members, messages/s, MTU, vote and batch interval | Measured cores | Model |
|---|---|---|
| 3,000, 2,000, 60,000, 125 and 20 ms | 0.211, 0.197, 0.212 | 0.208, 0.203, 0.204 |
| 3,000, 2,000, 1,500, 125 and 20 ms | 0.201, 0.217, 0.213 | 0.205, 0.219, 0.207 |
| 3,000, 2,000, 60,000, 250 and 40 ms | 0.181, 0.182, 0.185 | 0.183, 0.174, 0.175 |
| 3,000, 500, 1,500, 125 and 20 ms | 0.108, 0.101, 0.114 | 0.102, 0.107, 0.114 |
| 512, 2,000, 60,000, 250 and 40 ms | 0.126, 0.138, 0.127 | 0.131, 0.144, 0.132 |
| 40, 2,000, 1,500, 40 and 20 ms | 0.111, 0.113, 0.129 | 0.115, 0.117, 0.139 |
| 40, 700, 1,500, 40 and 20 ms | 0.070, 0.080, 0.078 | 0.069, 0.071, 0.067 |
| 40, 100, 1,500, 40 and 20 ms | 0.042, 0.044, 0.039 | 0.042, 0.044, 0.041 |
| 3,000, 2,000, 60,000, starved: 5 and 12 deliveries/s | 0.120, 0.121 | 0.116, 0.132 |

Wrong guess: 40 µs per iteration. That gave half of the CPU time at 100 messages/s. The fit gives 180 µs, which includes waking the other threads.

## The two faults, simulated with that engine

Single runs of the simulator of 0b98329, with the quotas and budget that the harness of 15639e2 assigned.

**A starved node.** 512 nodes with full quorums on `wan`, 2,000 messages/s for 8 s, ten nodes with a mean of 0.13 core. Those ten delivered 1,136 messages in the
third second, 609 in the eighth, and 206 per second in the following 30 s, when the load had ended. The p99 was 39.9 s, with 37,615 violations of totality.
The real node fell further, to 5 to 55 per second, under a load that continued.

**An overloaded network**, for 30 s. Goodput is that of one node with a whole core, during the load.

| Offered | 20 nodes on 20 Mbit/s: goodput, p99, last delivery | Real goodput | 40 nodes with 0.05 core each | Real goodput, on 2 cores |
|---|---|---|---|---|
| Capacity (200 and 700/s) | 194, 1.3 s, 31 s | 202 | 597, 7.9 s, 40 s | 703 |
| 2 times | 192, 31 s, 70 s | 168 | 610, 38 s, 83 s | 401 |
| 4 times | 184, 65 s, 121 s | 164 | 578, 72 s, 143 s | 204 |

The collapse of latency and the long recovery are reproduced. On the slow links, deliveries nearly stop for 5 s at a time. With CPU as the limit, a
quiet sender's p99 was 35 s at twice and 86 s at four times the capacity (simulator of 34da4de; real: 17 and 29 s).

**The loss of goodput with CPU as the limit is not reproduced.** In the real runs each refused publish was retried five times per second, at the
node's expense, until 7ed7c2d bounded that. The model charges nothing for a refusal. Whether that explains all of the difference was not measured.

The real transport also showed that a satellite node of that engine missed its catch-up limit, which the transport model had hidden.

## Calibration with the rebuilt engine

The same settings at 6db673f. A run of the released binary before each round gave 93, 101 and 86 µs, so measurements are scaled by 105.5 / 93.4.
No run had a following node, so a follower's cost is an extrapolation. be27c95 made frames 27% smaller and multiplied the cost of a frame byte by 1.375.

| Members, messages/s, MTU, vote and batch interval | Measured cores | Model |
|---|---|---|
| 3,000, 2,000, 60,000, 125 and 20 ms | 0.216, 0.209, 0.196 | 0.200 |
| 3,000, 2,000, 1,500, 125 and 20 ms | 0.205, 0.201, 0.196 | 0.203 |
| 3,000, 2,000, 60,000, 250 and 40 ms | 0.156, 0.158, 0.173 | 0.163 |
| 3,000, 500, 1,500, 125 and 20 ms | 0.100, 0.107, 0.096 | 0.103 |
| 512, 2,000, 60,000, 250 and 40 ms | 0.109, 0.111, 0.102 | 0.106 |
| 40, 2,000, 1,500, 40 and 20 ms | 0.128, 0.111, 0.107 | 0.122 |
| 40, 700, 1,500, 40 and 20 ms | 0.079, 0.068, 0.073 | 0.072 |
| 40, 100, 1,500, 40 and 20 ms | 0.049, 0.043, 0.040 | 0.044 |
