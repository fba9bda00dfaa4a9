# The baseline

Tag `baseline` is commit 6cad989: the system working end to end, before most speed work. It had to show no violation and a
p99 under 2 s in both runs below.

```sh
nuhaven-harness run --network wan --byzantine 0.2 --behavior silent --duration 15 --nodes 50 --rate 2000
nuhaven-harness run --network wan --byzantine 0.2 --behavior silent --duration 15 --nodes 300 --rate 100
```

Real processes on one otherwise idle 32-core AMD EPYC virtual machine, MTU 1,500, `--drain-timeout 8 --verify-timeout 4`.
Three runs each, alternating with 87a91e1. CPU includes the link emulation. Every run delivered every message everywhere,
without a violation.

| Commit | Nodes, messages/s | p50 ms | p99 ms | CPU µs per delivery | Ingress | Egress | RSS MB |
|---|---|---|---|---|---|---|---|
| 6cad989 | 50, 2,000 | 688, 690, 677 | 857, 905, 854 | 131, 109, 121 | 1.33 to 1.35 | 1.95 to 2.06 | 71 |
| 6cad989 | 300, 100 | 584, 587, 665 | 675, 666, 1,418 | 755, 771, 877 | 1.92 | 3.46 to 4.27 | 21 |
| 87a91e1 | 50, 2,000 | 695, 715, 693 | 935, 1,137, 958 | 101, 108, 115 | 1.35 to 1.37 | 2.07 to 2.20 | 72 |
| 87a91e1 | 300, 100 | 586, 597, 587 | 681, 694, 678 | 710, 816, 778 | 1.92 to 1.93 | 3.37 to 4.08 | 20 |

In the runs with 1,418 ms and 1,137 ms the virtual cores waited 142 s and 29 s for the physical ones.
