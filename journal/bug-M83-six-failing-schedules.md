# M83 (open): six of 3,000 new schedules fail

**Found by** `simulate --schedules 3000 --seed 3300000` on 88f45608. None is traced, and no fix was attempted.

| Seed | Violation | Lead |
|---|---|---|
| 3302301 | Node 18 reports a gap over an update that node 6 retains | It has a clone and a key rotation, so it may be the rest of M80 |
| 3301175 | Node 2 still fetches the state at 46 s, and has not answered since 0.9 s | A cold start with 70% of the nodes, an outage beyond the retention, and an overflowing sender |
| 3300458 | Totality is 3.2 s late | A long partition and a slow link |
| 3302753 | Totality is 1.1 s late | A joining node, under a flood. It fails on 3498a44b too |
| 3301612 | Totality is 0.4 s late | CPU starvation and a slow link |
| 3302488 | Totality is 0.07 s late | The same |

The other five pass on 3498a44b. That does not show a regression, because every change of a packet shifts a schedule's timing. 850 other schedules had passed on 7cc66e62's code.

**Tests.** `known_issue_m83_*`.
