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
