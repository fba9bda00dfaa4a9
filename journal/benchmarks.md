# Benchmarks on one machine

Real processes, release profile, commit 1d5230c unless stated, on a 32-core AMD EPYC virtual machine that ran nothing else.
All nodes share one disk. 70 GB of memory were written once beforehand, since the first access to a page is slow in this machine.
The comparison with other libraries is in [peers.md](peers.md).

Figures marked **contended** are from 8 minutes in which the virtual cores waited 1,070 s for physical ones and ran for 3,843 s.
Most were therefore repeated at 2798163, with 19 s of waiting in 2,970 s. The plots show only the repetition. Commit and
contention both changed, so the difference cannot be assigned to either.

## Against the baseline

```sh
nuhaven-harness run --network wan --byzantine 0.2 --behavior silent --duration 10 --drain-timeout 5 --verify-timeout 1 \
  --nodes 50 --rate 2000 --seed 1
```

Seeds 1 to 3, alternating the commits, MTU 1,500. CPU includes the link emulation.

| Commit | Nodes, messages/s | p50 ms | p99 ms | CPU µs per delivery | Ingress | Egress | RSS MB |
|---|---|---|---|---|---|---|---|
| 6cad989 | 50, 2,000 | 676, 833, 643 | 1,019, 1,591, 786 | 113, 121, 104 | 1.32 to 1.45 | 1.98 to 2.63 | 62 to 72 |
| 2798163 | 50, 2,000 | 729, 694, 675 | 1,055, 1,012, 851 | 102, 99, 95 | 1.43 | 2.01 to 2.09 | 111 to 117 |
| 6cad989 | 300, 100 | 589, 589, 580 | 677, 679, 658 | 788, 810, 782 | 1.88 to 1.98 | 3.69 to 4.02 | 19 |
| 2798163 | 300, 100 | 554, 554, 555 | 635, 633, 666 | 855, 883, 886 | 1.88 to 1.98 | 3.60 to 4.44 | 44 |

No run had a violation. Median CPU fell by 12% at 50 nodes and rose by 12% at 300. Memory about doubled. The p99 ranges overlap.

**Contended:**

| Commit | Nodes, messages/s | p50 ms | p99 ms | CPU µs per delivery | Ingress | Egress | RSS MB |
|---|---|---|---|---|---|---|---|
| 6cad989 | 50, 2,000 | 731, 826, 679 | 1,459, 1,219, 857 | 129, 136, 143 | 1.32 to 1.42 | 1.99 to 2.78 | 63 to 72 |
| 1d5230c | 50, 2,000 | 1,569, 696, 703 | 2,220, 875, 870 | 161, 140, 124 | 1.46 to 1.58 | 1.96 to 2.31 | 109 to 138 |
| 6cad989 | 300, 100 | 594, 4,048, 762 | 699, infinite, 1,031 | 871, 1,397, 957 | 1.88 to 3.27 | 4.00 to 6.76 | 19 to 22 |
| 1d5230c | 300, 100 | 604, 1,638, 740 | 2,597, 2,904, 1,972 | 1,070, 1,063, 855 | 2.02 to 2.25 | 3.81 to 4.20 | 44 to 46 |

In the run with an infinite p99, 78 messages had not reached every node at the drain timeout. No other run had a violation.

## Latency against load

The same command at 50 nodes, one run per rate. At 2798163, without a violation:

| Messages/s | 100 | 500 | 1,000 | 2,500 | 3,000 |
|---|---|---|---|---|---|
| p50 ms | 492 | 538 | 577 | 963 | 1,719 |
| p99 ms | 559 | 609 | 679 | 1,538 | 3,188 |
| CPU µs per delivery | 522 | 172 | 125 | 104 | 110 |

**Contended:**

| Messages/s | 100 | 500 | 1,000 | 2,500 | 3,000 | 3,500 |
|---|---|---|---|---|---|---|
| p50 ms | 491 | 546 | 574 | 867 | 1,518 | 3,022 |
| p99 ms | 548 | 611 | 655 | 1,973 | 4,537 | infinite |
| CPU µs per delivery | 536 | 197 | 124 | 143 | 176 | 149 |
| Not everywhere at the drain timeout | 0 | 0 | 0 | 0 | 1 | 797 |

By calculation from the egress ratio of 1.93, the busiest node's 200 Mbit/s uplink is full at about 3,000 messages/s.

## Cost against member count and vote interval

```sh
nuhaven-harness bench-node --duration 10 --mtu 60000 --nodes 3000
```

One real node at 2,000 messages/s; the other members follow a timing model, so the p99 is partly modeled. Every message was
delivered. At 2798163 and MTU 60,000:

| Members | Vote interval | CPU µs per delivery | Packets/s in | RSS MB | p99 ms |
|---|---|---|---|---|---|
| 100 | default | 60 | 1,975 | 85 | 604 |
| 300 | default | 90 | 3,494 | 92 | 650 |
| 1,000 | default | 107 | 4,364 | 99 | 694 |
| 3,000 | default, about 125 ms | 116, 111, 114 | 5,030, 5,023, 5,018 | 105 to 109 | 743, 742, 742 |
| 3,000 | 80 ms | 144 | 7,325 | 99 | 654 |
| 3,000 | 200 ms | 109 | 3,486 | 115 | 900 |
| 3,000 | 300 ms | 109 | 2,614 | 126 | 1,113 |

The default meets the required 130 µs and misses the goal of 90. A longer interval saves only 5%.

**Contended:**

| Members | MTU | Vote interval | CPU µs per delivery | Packets/s in | MB/s in | RSS MB | p99 ms |
|---|---|---|---|---|---|---|---|
| 100 | 60,000 | default | 87 | 2,226 | 10.4 | 86 | 599 |
| 300 | 60,000 | default | 97 | 3,913 | 11.5 | 89 | 652 |
| 1,000 | 60,000 | default | 144 | 4,788 | 12.7 | 94 | 693 |
| 3,000 | 60,000 | default | 137, 144, 140 | 5,442, 5,468, 5,461 | 14.0 to 14.4 | 101 to 107 | 742 to 745 |
| 3,000 | 1,500 | default | 180 | 11,626 | 14.4 | 100 | 749 |
| 3,000 | 60,000 | 80 ms | 176 | 7,785 | 14.9 | 100 | 656 |
| 3,000 | 60,000 | 125 ms | 121 | 5,455 | 13.5 | 109 | 741 |
| 3,000 | 60,000 | 200 ms | 157 | 3,941 | 14.0 | 116 | 903 |
| 3,000 | 60,000 | 300 ms | 171 | 3,061 | 13.0 | 130 | 1,111 |

Each millisecond of vote interval adds about 2 ms of latency; 80 ms exceeds the limit of 7,000 packets/s. The contended CPU
figures are too noisy to rank the intervals.

## API, CLI and restart

`cargo bench -p nuhaven-node --bench api -- SCENARIO`, 1 KiB payloads, one run each, without contention.

| `idle N` | 10 nodes | 100 nodes |
|---|---|---|
| Cold start until all are ready | 121 ms | 352 ms |
| CPU per node | 0.12% of a core | 0.14% |
| Peer traffic per node, each way | 532 B/s | 633 B/s |
| Resident memory (system allocator) | 10.6 MB | 11.0 MB |
| Publish until saved, after a 300 ms pause: p50, maximum of 50 | 6.3, 9.7 ms | 27, 58 ms |
| Sequential publishing: p50, maximum of 50 | 40, 45 ms | 60, 68 ms |

`nuhaven publish --config testnet/node-0000/nuhaven.toml FILE` on `nuhaven testnet --nodes 10`, process start included, 25
calls each: p50 10.8 ms and at most 13.0 ms after a 300 ms pause; 34 and 44 ms sequentially.

| `subscribers COUNT RATE`, 4 nodes | Node CPU µs per message | Of which HTTP | p50, p99 from signature to subscriber | Resident |
|---|---|---|---|---|
| 100 at 200/s | 401 | 270 | 186, 216 ms | 18 MB |
| 1,000 at 200/s | 2,816 | 2,635 | 198, 234 ms | 35 MB |
| 100 at 2,000/s | 101 | 64 | 197, 229 ms | 47 MB |

`replay 1000000` (1,927 MB, warm page cache) took 1.89, 1.98 and 1.83 s, with 20 MB resident. The node answered `/livez` 26 ms
after starting on that log.

`cargo run --release -p nuhaven-store --example benchmark -- --message-count N` times opening the store with 1,500 open
messages. "Cold" evicts only the virtual machine's page cache.

| Log | N | Warm | Cold |
|---|---|---|---|
| 1.0 GB | 200,000 | 23 ms | 50 ms |
| 10.1 GB | 2,000,000 | 8 ms | 19 ms |
