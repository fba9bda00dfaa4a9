# What the fixes of the state, the lag and the senders cost

Release builds of 5ae992d6 and of the fixes up to 48c3d8f7, alternately, on 20 cores of one machine while other work used the rest:

```sh
nuhaven-harness run --nodes 50 --rate 2000 --duration 24 --network wan --byzantine 0.2 --behavior mixed --seed SEED
```

| Seed | p99 before, ms | p99 after | CPU per delivery before, µs | CPU after |
|---|---|---|---|---|
| 701 | 606 | 595 | 113 | 103 |
| 702 | 596 | 591 | 104 | 98 |
| 703 | 640 | 625 | 105 | 88 |

No run had a violation. The first had 5% of stolen CPU time, and the others none. The differences are within the spread between runs, so they show no cost, and prove no gain.
The workload has no subjects; [the state](bug-C6-fetching-node-denies-entries.md) and [the lag](bug-L1-proof-of-being-current.md#cost) have their own costs. The largest is in an idle network: by calculation, a voter among 3,000 sends 260 probes per second instead of 4.

Two runs of 620 s under the brief's mix, with logs of 300 MB, delivered all of their 1.24 million updates everywhere, at a p99 of 772 and 656 ms.
During the second, `/readyz` of the ready nodes was polled for 600 s, and all 36,760 or more answers were 200. So were those of an idle network beside it. Client failovers and the console's banner were not observed.
A first attempt at that polling used the wrong address, and measured nothing.

## The later fixes

Release builds of 4a7a6b3e and 95c4cff4, alternately, on an otherwise idle machine of 32 cores, with the command above, seed 911 and the data on `tmpfs`. No run had a violation.

| Behavior | p99 before, ms | p99 after | CPU per delivery before, µs | CPU after |
|---|---|---|---|---|
| `mixed` | 667, 635, 632 | 643, 634, (1,801) | 157, 122, 118 | 131, 127, (164) |
| `flood` | 664, 675, 664 | 680, 660, (9,431) | 124, 129, 125 | 122, 113, (174) |

The pair in parentheses is invalid: its CPUs waited 598 s for their host, against less than 1 s in four other pairs and 69 s in one. The rest shows no cost.

With the data on that machine's disk, both builds (4a7a6b3e and fc0687b6) fell behind in most runs, after about 14 s or later. `mixed` took 2,937, 651 and 5,601 ms before, and 6,156, 2,458 and 680 after. `flood` took 2,687, 678 and 5,489 before, and 12,356, 17,721 and 1,073 after.
The disk was not measured, so it is open whether the later build suffers more from a saturated one.
