# What the fixes cost

## The message path in 0.3.0

`nuhaven-harness run --nodes 50 --rate 2000 --network wan --byzantine 0.2 --behavior mixed`, release builds, alternately, on an otherwise idle host with 32 AMD EPYC cores.
Every run delivered all 19,983 messages everywhere without a violation.

| Commit | CPU per delivery, µs | p50, ms | p99, ms |
|---|---|---|---|
| c2e6028 (0.2.0) | 86.8, 81.3, 82.8 | 697, 737, 747 | 1,633, 2,174, 2,238 |
| 82ef52f | 79.5, 82.6, 84.2 | 719, 701, 702 | 1,934, 1,706, 1,727 |

Each new median lies within the old range, so three runs show neither a cost nor a gain.

## A roster change

A tester of the roster fixes (model-labelled) ran 20 processes of 2f87f10 on loopback, on a heavily loaded host: 502 updates/s of 1 KB with replies, 20 changes
(add, revoke, replace, rotate, quota), five kills and five partitions. None of the confirmed updates of continuing members was lost, repeated, reordered or blocked, in 59,063.
17 replies were refused, which was R16. A change made the senders sign about 160 messages again, and left 11 to 86 aliases, typically 44.

| Period | p50, s | p99, s |
|---|---|---|
| No change | 0.18 to 0.23 | 0.34 to 0.46 |
| 2 s around a change without a fault | 0.19 to 0.30 | 0.43 to 1.64 |
| Whole run | 0.24 | 2.24 |

In other runs, additions had outliers of 3 to 7.6 s, which were not separated from the host's load.

## The message path in 0.4.0

The same command and method, on a host with the same processor. Every run delivered all 19,983 messages everywhere without a violation.

| Commit | CPU per delivery, µs | p50, ms | p99, ms |
|---|---|---|---|
| c2e6028 (0.2.0) | 105, 84.8, 80.7 | 799, 680, 740 | 2,281, 3,616, 2,120 |
| 2339369 | 93.0, 87.2, 88.3 | 721, 729, 724 | 1,903, 1,343, 2,251 |

Other tenants delayed the first old run. Against the other two, the new code takes about 7% more CPU per delivery, which three runs cannot confirm.
The p99 varies too much to show a change. The other costs are wire version 4, log format 4, the 429 `keys_full`, and the waits that each bug's entry names.

## The message path in 0.5.0

The same command and method. Every run delivered all 19,983 messages everywhere without a violation.

| Commit | CPU per delivery, µs | p50, ms | p99, ms |
|---|---|---|---|
| c2e6028 (0.2.0) | 89.4, 87.4, 85.8 | 755, 745, 744 | 2,097, 2,599, 2,135 |
| 5906165 | 86.9, 84.7, 93.7 | 697, 695, 714 | 2,954, 1,871, 2,756 |

The CPU cost is unchanged within these runs. The median p99 is 29% higher, but the ranges overlap, as they did in the other direction for 0.4.0. An earlier series of the same
commits kept only the nodes' total CPU time: 99, 98 and 89 s against 97, 99 and 103 s. The other costs are wire version 5, log format 5, up to a fifth of a small size limit for remembered
updates, and the waits that each bug's entry names.

## A roster change in 0.5.0

A tester of recorded histories (model-labelled) ran 20 processes of 5fae9c4 at 500 updates/s with replies, through 20 changes (add, revoke, replace, rotate, quota) with kills and partitions among them.
In each of two runs of about 88,000 updates, nothing was lost, repeated, reordered or blocked. The host was loaded by other work, so the p99 values are noisy. They exclude nodes within 7 s of a fault or of joining.

| Network | Aliases per change | p50 between and around changes, ms | p99 between and around changes, ms |
|---|---|---|---|
| Loopback | 29 to 57 | 164, 186 | 1,114, 567 |
| 1 to 40 ms of delay | 30 to 95 | 264, 348 | 1,214, 1,349 |

One rotation had a p99 of 2.2 s, and one new member needed 5.9 s for 53,000 messages.

## The message path in 0.6.0

The command and method of 0.3.0. Every run delivered all 19,983 messages everywhere without a violation.

| Commit | CPU per delivery, µs | p50, ms | p99, ms |
|---|---|---|---|
| c2e6028 (0.2.0) | 99.3, 90.3, 85.0 | 732, 751, 717 | 2,482, 3,234, 2,099 |
| 5327089 | 90.3, 95.2, 92.4 | 728, 716, 747 | 1,953, 3,182, 1,858 |

The ranges overlap, so three runs show neither a cost nor a gain. No format or wire version changes. Each bug's entry names its other costs, most of them by reasoning.
