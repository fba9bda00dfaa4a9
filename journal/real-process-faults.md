# Faults and attacks on real processes

The simulator models the transport, so its results needed a check with real processes. All runs here use one 32-core virtual
machine, `--network wan --byzantine 0.2`, MTU 1,500, seed 1 and, except in the first table, `--direct-writes`. Each row is one
run. Other jobs shared the machine; "Host %" is its mean CPU load. Times are in milliseconds, CPU is per delivery, and
"In / out" is `ingress_ratio` and `max_egress_ratio`. A number after a run's name identifies its batch.

Every violation below is `totality` (late) or `liveness` (undelivered when the run ended). No run broke authenticity,
consistency, order or durability.

## 50 nodes, 2,000 messages/s, `--faults mixed --duration 15`

From second 5 to 9, one node is killed, one is partitioned, and one is killed and loses its disk.

At 41e44f2, with the page cache, up to 20% steal time, and intervals in which the nodes got 2 of the 10 cores that they need:

| Run | p50 | p99 | max | p99 before faults | Recovery (wiped; others) | CPU µs | RSS MB | In / out | Host % | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 50-silent | 8,925 | inf | inf | 19,829 | 18,191; 7,159 | 251 | 207 | 2.00 / 2.91 | 81 | 14,571 totality, 891 liveness |
| 50-withhold | 1,612 | 5,177 | 6,445 | 2,045 | 9,610; 9,836 | 182 | 159 | 1.55 / 2.56 | 78 | 34,197 totality |
| 50-flood | 2,212 | 6,156 | 7,884 | 3,450 | 11,322; 9,834 | 182 | 166 | 1.59 / 2.92 | 82 | 38,766 totality |

At b37154b. `withhold` was starved for 7 s, twice. `silent` had idle cores throughout, so starvation was not the whole cause:

| Run | p50 | p99 | max | p99 before faults | Recovery (wiped; others) | CPU µs | RSS MB | In / out | Host % | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 50-silent-2 | 761 | 4,068 | 4,881 | 1,171 | 9,105; 7,377 | 133 | 140 | 1.41 / 2.11 | 42 | 13,089 totality |
| 50-drop-2 | 878 | 4,099 | 5,165 | 1,231 | 9,096; 8,307 | 147 | 142 | 1.44 / 2.19 | 71 | 20,579 totality |
| 50-delay-2 | 1,084 | 7,576 | 8,261 | 1,427 | 12,519; 10,288 | 171 | 174 | 1.52 / 2.29 | 78 | 56,656 totality |
| 50-equivocate-2 | 1,045 | 6,502 | 7,560 | 2,008 | 11,554; 8,599 | 164 | 149 | 1.43 / 2.38 | 66 | 48,256 totality |
| 50-withhold-2 | 1,086 | 23,618 | 24,718 | 1,790 | 28,729; 26,459 | 168 | 166 | 1.67 / 2.81 | 78 | 64,716 totality |
| 50-lie-2 | 1,453 | inf | inf | 5,403 | inf; inf | 217 | 172 | 1.83 / 3.22 | 95 | 69,101 totality, 80 durability, 22,292 liveness |
| 50-flood-2 | 1,425 | 5,938 | 7,322 | 1,918 | 11,012; 8,735 | 149 | 151 | 1.52 / 2.63 | 71 | 40,314 totality |
| 50-mixed-2 | 1,500 | 5,849 | 6,583 | 2,083 | 10,471; 10,750 | 146 | 164 | 1.51 / 2.47 | 98 | 48,107 totality |

With the changes of the next section, next to the 10-minute run:

| Run | p50 | p99 | max | p99 before faults | Recovery (wiped; others) | CPU µs | RSS MB | In / out | Host % | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 50-silent-5 | 793 | 3,007 | 3,309 | 1,138 | 6,199; 4,582 | 122 | 164 | 1.47 / 2.15 | 64 | 0 |
| 50-withhold-5 | 863 | 3,287 | 3,770 | 2,120 | 6,260; 4,517 | 135 | 157 | 1.54 / 2.40 | 54 | 0 |
| 50-flood-5 | 1,186 | 6,399 | 6,639 | 5,311 | 7,567; 8,873 | 154 | 157 | 1.53 / 2.43 | 56 | 30,073 totality |

This scenario cannot reach a p99 of 2 s on a 200 Mbit/s link. The wiped node needs 73 MB plus 9 MB/s of live traffic. Its deliveries
count toward `latency_ms` from 5 s after its return, which is the last second of the workload, and it is still behind then.
`simulate` has the same effect (p99 2,230 for `silent`, 2,443 `withhold`, 3,190 `flood`, 2,409 `mixed`, no violation).

## Catch-up was twice as slow as simulated

The killed and the partitioned node recovered in 3.1 and 4.0 s in the simulator, and in 7.1 and 7.4 s on real processes. A trace of
the returning node showed 2,000 to 3,800 duplicates/s and a catch-up window at its minimum of 32. The likely sequence: backlog pulls
and live pushes overflow the downlink, and the parents' congestion windows shrink, which the simulator does not model. Pushes then
queue for up to 3 s, the node pulls those messages outside its window, and both copies arrive.

Variants, with one killed and one partitioned node, `silent`, two to four runs at a time on a host at 60% to 72%:

| Variant | 20 nodes, s | 50 nodes, s |
|---|---|---|
| Unchanged | 7.7, 7.6; again 8.5, 7.3 | 7.4, 7.1 (table above) |
| Minimum window 256 | 8.6, 6.5 | |
| Defer live pulls by 1 s | 9.3, 5.5 | |
| The same, delay target 160 ms, 4 slots per request | 7.2, 5.6 | |
| Defer by 1 to 1.5 s, no relaying while recovering, minimum window 256, 128, 64 | 6.1, 5.1; 6.4, 4.7; 8.3, 4.5 | |
| Keep parents during catch-up, repeat `Detach` | | 11.1, 10.8 |
| The last two together, accept late pushes; deferral 1.5 s, 4 s | | 7.8, 6.5; 6.0, 4.8 |
| Bulk mode (no parents) above 4,096 messages instead of 32,768; at 50 nodes also repeat `Detach` | 8.9, 4.3 | 5.4, 4.4 |
| Bulk mode above 2,048, minimum window 128, defer by 1 to 1.5 s | 5.0, 4.1; 5.1, 3.8 | 4.3, 4.2 |
| **Bulk mode above 4,096, defer by 3 s, repeat `Detach`, accept late pushes** | | **4.0, 3.6** |

A larger delay target or initial window gained at most 0.4 s in the simulator. Three more 20-node runs collapsed on a host at 99%.
At 20 nodes most nodes are roots, which receive pushes even in bulk mode; the chosen variant was not run at that size.

`AttachReply` and `Detach` are not retransmitted. After a loss, the parent pushed for 25 s and the node discarded every push. It now
answers such pushes with `Detach`. This change was not measured alone.

A node also left bulk mode just before a round revealed its next backlog. It now waits for the round: the wiped node leaves bulk mode
after 8.2 s instead of 8.5 s under `silent`, and after 8.6 s instead of 11.2 s under `withhold`. Batch 3 lacks this change. Batch 4 has
it, but overlapped a 300-node run by mistake.

| Run | p50 | p99 | max | p99 before faults | Recovery (wiped; others) | CPU µs | RSS MB | In / out | Host % | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 50-silent-3 | 727 | 3,041 | 3,547 | 996 | 5,886; 3,568 | 108 | 169 | 1.46 / 2.05 | 53 | 0 |
| 50-withhold-3 | 806 | 6,188 | 6,737 | 2,255 | 6,782; 3,997 | 135 | 163 | 1.56 / 2.37 | 46 | 4,305 totality |
| 50-silent-4 | 1,251 | 4,939 | 5,528 | 1,653 | 8,260; 9,066 | 119 | 149 | 1.55 / 2.41 | 97 | 9,282 totality |
| 50-withhold-4 | 3,080 | 7,623 | 9,282 | 5,975 | 10,788; 10,688 | 158 | 177 | 1.75 / 3.00 | 99 | 21,501 totality |
