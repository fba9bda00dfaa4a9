# Faults and attacks on real processes

The simulator models the transport, so its results needed a check with real processes. All runs here use one 32-core virtual
machine, `--network wan --byzantine 0.2`, MTU 1,500, seed 1 and, unless stated otherwise, `--direct-writes`. Each row is one
run. Other jobs shared the machine; "Host %" is its mean CPU load. Times are in milliseconds, CPU is per delivery, and
"In / out" is `ingress_ratio` and `max_egress_ratio`. A number after a run's name identifies its batch.

No run broke authenticity, consistency or order. `totality` means late, and `liveness` undelivered when the run ended. The 80
`durability` violations of `50-lie-2` concern the wiped node's own messages: others had them, but it was still recovering at the end.

## 50 nodes, 2,000 messages/s, `--faults mixed --duration 15`

From second 5 to 9, one node is killed, one is partitioned, and one is killed and loses its disk.

At 41e44f2, with the page cache, up to 20% steal time, and intervals in which the nodes got 2 of the 10 cores that they need:

| Run | p50 | p99 | max | p99 before faults | Recovery (wiped; others) | CPU µs | RSS MB | In / out | Host % | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 50-silent | 8,925 | inf | inf | 19,829 | 18,191; 7,159 | 251 | 207 | 2.00 / 2.91 | 81 | 14,571 totality, 891 liveness |
| 50-withhold | 1,612 | 5,177 | 6,445 | 2,045 | 9,610; 9,836 | 182 | 159 | 1.55 / 2.56 | 78 | 34,197 totality |
| 50-flood | 2,212 | 6,156 | 7,884 | 3,450 | 11,322; 9,834 | 182 | 166 | 1.59 / 2.92 | 82 | 38,766 totality |

At b37154b. `withhold` and `lie` were starved by other jobs. `silent` had idle cores throughout, so starvation was not the whole cause:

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
| 50-drop-5 | 775 | 3,553 | 4,088 | 1,061 | 6,057; 4,214 | 112 | 157 | 1.47 / 2.21 | 46 | 0 |
| 50-delay-5 | 774 | 4,608 | 4,799 | 1,049 | 6,856; 4,316 | 120 | 166 | 1.50 / 2.16 | 45 | 0 |
| 50-equivocate-5 | 876 | 3,047 | 3,621 | 1,476 | 5,932; 3,540 | 117 | 161 | 1.46 / 2.39 | 46 | 0 |
| 50-withhold-5 | 863 | 3,287 | 3,770 | 2,120 | 6,260; 4,517 | 135 | 157 | 1.54 / 2.40 | 54 | 0 |
| 50-lie-5 | 5,567 | 16,463 | 17,416 | 14,890 | 12,017; 7,463 | 173 | 215 | 1.90 / 2.72 | 65 | 9,130 totality |
| 50-flood-5 | 1,186 | 6,399 | 6,639 | 5,311 | 7,567; 8,873 | 154 | 157 | 1.53 / 2.43 | 56 | 30,073 totality |
| 50-mixed-5 | 799 | 3,540 | 3,983 | 1,182 | 6,266; 5,242 | 132 | 144 | 1.48 / 2.27 | 49 | 1,677 totality |

`lie` was starved for 7 s, and `flood` waited for the shared disk. Both were repeated with logs on tmpfs, as was `mixed` with
`--faults crash` (three killed nodes), which still misses the totality limit:

| Run | p50 | p99 | max | p99 before faults | Recovery (wiped; others) | CPU µs | RSS MB | In / out | Host % | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 50-lie-6 | 783 | 3,093 | 3,737 | 1,412 | 6,074; 3,537 | 116 | 170 | 1.46 / 2.28 | 58 | 0 |
| 50-flood-6 | 853 | 3,449 | 4,195 | 1,984 | 6,189; 3,777 | 127 | 153 | 1.50 / 2.46 | 61 | 0 |
| 50-mixed-crash | 765 | 3,120 | 3,418 | 1,116 | 4,617 | 124 | 131 | 1.48 / 2.34 | 66 | 976 totality |

`--faults mixed` cannot reach a p99 of 2 s on a 200 Mbit/s link. The wiped node needs 73 MB plus 9 MB/s of live traffic. Its deliveries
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

## 300 and 150 nodes, 100 messages/s, `--faults mixed --duration 15`

`silent` (b37154b) alone takes 63% of the machine. `withhold` and `flood` saturate it and collapse, with 3.9 and 4.5 million pull
timeouts; a build ran during part of `withhold`. `mixed` and `drop` overlapped other runs by mistake.

| Run | p50 | p99 | max | p99 before faults | Recovery | CPU µs | RSS MB | In / out | Host % | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 300-silent | 592 | 1,068 | 1,332 | 1,213 | 1,349 | 922 | 59 | 1.96 / 3.80 | 63 | 0 |
| 300-drop-4 | 4,998 | 12,951 | 13,420 | 12,951 | 7,041 | 963 | 70 | 4.04 / 9.96 | 90 | 2,239 totality |
| 300-delay-4 | 701 | 1,209 | 1,284 | 1,177 | 2,002 | 975 | 85 | 2.12 / 6.54 | 79 | 0 |
| 300-equivocate-4 | 1,559 | 2,329 | 2,776 | 1,873 | 3,391 | 1,051 | 59 | 2.68 / 5.52 | 82 | 0 |
| 300-withhold-3 | 11,504 | inf | inf | inf | 5,828 | 1,688 | 80 | 11.60 / 23.42 | 96 | 1,993 totality, 30 liveness |
| 300-flood-3 | 24,699 | inf | inf | inf | 9,653 | 1,664 | 107 | 8.48 / 17.66 | 96 | 25,703 totality, 272 liveness |
| 300-mixed-3 | 37,107 | inf | inf | inf | 15,174 | 2,982 | 89 | 16.18 / 36.40 | 97 | 15,292 totality, 467 liveness |

Half the size fits the machine. `150-lie` was starved from second 15 to 24; its repetition used tmpfs.

| Run | p50 | p99 | max | p99 before faults | Recovery | CPU µs | RSS MB | In / out | Host % | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 150-withhold | 566 | 968 | 1,130 | 991 | 1,783 | 772 | 63 | 2.93 / 4.41 | 65 | 0 |
| 150-flood | 584 | 755 | 942 | 870 | 1,813 | 735 | 84 | 2.34 / 9.14 | 74 | 0 |
| 150-mixed | 586 | 1,015 | 1,272 | 1,156 | 1,220 | 765 | 72 | 2.47 / 6.85 | 79 | 0 |
| 150-lie | 580 | 9,731 | 9,942 | 877 | 1,708 | 746 | 61 | 3.23 / 5.25 | 87 | 230 totality |
| 150-lie-2 | 556 | 859 | 991 | 930 | 1,651 | 653 | 61 | 2.41 / 4.39 | 75 | 0 |

Open: even these runs waste work. `flood` causes 4.6 million pull requests for 19,000 pulled messages, and `withhold` 740,000 timeouts.

## Ten minutes under attack

30 nodes, 2,000 messages/s, `--behavior withhold,flood --retention-bytes 300000000`. A first attempt on a saturated host was stopped
after 165 s, at 392 MB of memory. The second, at 7d515e3, **failed**:

| Interval | Largest RSS | Largest log | p99 per second |
|---|---|---|---|
| 30 to 235 s | 199 MB, then flat at 217 to 226 MB from 125 s | 292 MB | 0.7 to 3.7 s, next to the 50-node runs |
| 235 to 245 s | CPU stall caused by another job | | |
| 245 to 630 s | 313 MB; 373 MB after a second stall | **584 MB** | never recovered; 115,963 undelivered |

Five of the 24 senders were left with outboxes of 800 to 16,384 messages, while the others worked normally. Receivers evicted admitted
messages 10 s after their arrival (4.6 million times), before the chain reached them. The sender's backoff for them had grown to as much as
25 s, because attempts behind another blocking message counted too. Pending messages are exempt from retention and have a second
copy, which probably explains the log size.

Now an admitted message stays while its sender makes deliveries, the backoff starts over when a message becomes the blocking one, and
a retry includes all injections older than 10 s. These were measured together, and with 4d31873. Reproduction: the same scenario for 55 s
on tmpfs with an 8 s drain, with all nodes restricted to 2 cores for 9 s near the start. In the first pair, other jobs saturated the host from second 27.

| | Undelivered | Pending messages at 12 s, 60 s | Evictions/s | Ingress | Largest log |
|---|---|---|---|---|---|
| Before | 17,728 | 10,887; 18,657 | 11,000 to 38,000 | 2.70 | 352 MB |
| After | 146 | 11,240; 1,411 | about 0 | 1.54 | 293 MB |
| After, host at 46% | 3 | 11,039; 724 | about 60 | 1.52 | 294 MB |

Recovery is still slow: 40 s after the stall, the p99 is 4 to 5 s.

A third 10-minute run, with these changes, **failed too**. Other jobs saturated the host for most of seconds 150 to 485. Memory peaked at
396 MB and the largest log at **968 MB**, with 267,280 undelivered messages and 276,567 `totality` violations. It did not recover in its last
135 s, although about 22 cores were idle. By then 23 of 24 senders had 3,800 to 16,384 pending messages, the receivers' 48 MiB caches were
nearly full, and 9,000 to 21,000 messages/s were evicted.

### Sharing the cache among backlogs

An even partition reproduces this: 30 honest nodes on an 8-core host, 1,500 messages/s for 45 s, split from second 2 to 32, with a 70 s drain.

| Window of a sender with an overdue backlog | Delivered everywhere, of 67,758 | Evictions | Ingress |
|---|---|---|---|
| None | 6,921; 19,213; 18,590 | 602,000 to 896,000 | 5.1 to 10.6 |
| Its quota's share of half a cache | 50,223 | 5,253 | 1.67 |
| An equal share among senders with a backlog (144233f) | All, in three runs without a violation | 44,000 to 65,000 | 1.64 to 1.68 |

The p99 of messages after the partition is still 42 to 49 s. One pair of runs with `--behavior mixed --faults mixed` had a p99 of 1,130 ms before the change and 1,547 after.
The build without a window also lacked 275fd88 (more stripes in small networks) and 2965e22, so these comparisons do not isolate the window.
That build had a p99 of 32 s in three burst runs with 12 nodes on 8-core hosts. 144233f had 1,006 ms in one such run on the 32-core machine.

The simulator test `backlogs_larger_than_the_cache_are_delivered` first also asserted zero evictions, and **failed** with the window. It asserts only delivery:
the window reduces the overflow but does not end it. Without the window, the test was stopped unfinished after 90 s, compilation included.

A fourth 10-minute run used the quota variant and had no CPU stall. It **passed**: all 1,201,119 messages were delivered without a violation, with a p99 of 1,356 ms.
Memory rose from 170 MB at 2 minutes to 191 at 7 and then stayed there (peak 202). From minute 3 on, when sampling began, the largest data directory was 278 MiB.

## Other workloads

50 nodes, `silent`, no faults, at b37154b. `burst-6` is at 7d515e3 on tmpfs, next to the collapsed 10-minute run and two simulations.

| Run | p50 | p99 | max | CPU µs | RSS MB | In / out | Host % | Violations |
|---|---|---|---|---|---|---|---|---|
| 1kib | 533 | 595 | 934 | 80 | 94 | 1.64 / 2.55 | 48 | 0 |
| 64kib | 699 | 1,222 | 1,291 | 732 | 88 | 1.32 / 1.91 | 39 | 0 |
| no-relay | 878 | 1,286 | 1,401 | 113 | 130 | 1.27 / 2.59 | 31 | 0 |
| satellite-100 | 539 | 888 | 2,087 | 667 | 44 | 1.43 / 3.05 | 35 | 0 |
| satellite-2000 | 781 | 1,063 | inf | 119 | 126 | 1.43 / 2.15 | 82 | 28,232 liveness |
| burst | 1,043 | 3,566 | 3,787 | 88 | 214 | 1.58 / 2.14 | 46 | 0 |
| burst-6 | 3,897 | 7,869 | 8,236 | 107 | 226 | 2.05 / 2.53 | 78 | 0 |
| burst-7 | 2,034 | 3,858 | 4,275 | 86 | 233 | 1.64 / 2.15 | 64 | 0 |

- `1kib` and `no-relay` run at 2,000 messages/s, and `64kib` at 130.
- The burst is 10,000 1 KiB messages/s for 5 s within 2,000/s. Nothing was lost. The p99 was under 2 s again 4 s after its end; in `burst-6`
  it was still 2.07 s after 15 s.
- With 5% satellite nodes at 100 messages/s, their own p99 is 1,306. At 2,000/s the traffic exceeds their 20 Mbit/s, so they cannot deliver it
  within the 10 s drain. The table shows the other nodes, at which a few messages are missing too, probably those of satellite senders.

## Thousands of processes

`silent`, 10 s, page cache.

| Nodes | Messages/s | Vote interval | Start-up | Largest RSS | Machine memory | Delivered | p50, max | Host % | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 1,000 | 1 | 1 s | 8.2 s | 24 MB | 8 GB | 11 of 11 | 2,731; 3,426 | 42 | 0 |

An attempt with 3,000 processes (0.5 messages/s, vote interval 3 s) shared the machine with a 100 GB simulation. It was stopped after
108 s with 14 GB of memory left. No node was ready by then. Stopping it freed about 30 GB.

A second attempt, without the simulation but with other jobs running, **failed**: no node was ready after 120 s, less than the default timeout of
330 s. Available memory fell by 44 GB, and the load average was 2,400. The cause was not established. In the one log that was read, the node alternates between cut off
and connected, so start-up retries may use up the CPU (0.01 core per node). A staggered start was not tried.

## After the catch-up rewrite

`run --network wan --byzantine 0.2 --faults mixed --duration 15` on one 32-core machine and its disk. Each entry is the p99 in ms of one run. An asterisk marks totality
violations, and a dash an infinite p99 with totality and liveness violations. No run violated another promise.

| Commit, nodes, messages/s | `silent` | `drop` | `delay` | `equivocate` | `withhold` | `lie` | `flood` | `mixed` |
|---|---|---|---|---|---|---|---|---|
| bc5d7d5, 50, 2,000, other load | 5,395* | 6,289* | 2,603 | 5,777* | 4,737* | 2,342 | 1,952 | 2,155 |
| bc5d7d5, 300, 100, other load; stopped early | 24,049, 3 undelivered | – | – | | | | | |
| 802be29, 50, 2,000 | 1,920 | 1,460 | 2,111 | 1,523 | 1,912 | 1,646 | 1,582 | 1,415 |
| 802be29, 300, 100 | 1,333 | 2,435 | 2,768 | – | – | – | – | 4,694 |

The first machine lost about 20% of its CPU time to other tenants when measured just afterwards. The runs at 802be29 had a machine to themselves, and 10 s to drain instead of 30.
300 processes saturate 32 cores with votes alone, and the attackers add to that.

Three alternating runs each of 1fb3c04 and bc5d7d5:

| Run | 1fb3c04 | bc5d7d5 |
|---|---|---|
| 50 nodes, `mixed`, as above | 3,253*, 3,002, 2,949* | 1,647, 1,593, 1,426 |
| 30 nodes, `withhold,flood`, 25 s, no faults | 1,296, 1,677, 1,393 | 1,280, 1,127, 1,322 |

The 10-minute attack at bc5d7d5 shared its machine with simulations. It had no violation, a p99 of 2,134 ms, at most 200 MB of memory and 293 MB of disk.
Schedules 1 to 10,000 have no violation at bc5d7d5 and at 802be29. Their slowest totality is 3.13 s.

[cpu-overload.md](cpu-overload.md) has the causes of the collapses, and both rows at a later commit.

## With the handling of CPU overload

The same command with 10 s to drain, at c712b40 or the same engine, on machines without other load. Where a cell has three runs, the two commits alternated. The newer link emulation adds up to 5 ms less
delay per packet, and the attackers and the harness got cheaper too. [cpu-overload.md](cpu-overload.md) has the runs next to other load, which are slower.

| p99, ms | 50 x 2,000 | 300 x 100 | 300 x 100 at 0c140fe |
|---|---|---|---|
| `silent` | 1,482 | 1,085 | |
| `drop` | 1,641 | 1,099 | |
| `delay` | 1,638 | 1,410 | |
| `equivocate` | 1,572 | 971, 934, 970 | –, –, 5,034 |
| `withhold` | 1,909 | 1,116, 1,022, 1,062 | –, –, – |
| `lie` | 1,737 | 1,140, 1,012, 1,023 | –, –, – |
| `flood` | **2,077** | 1,750, 1,683, 1,778 | –, –, – |
| `mixed` | 1,984 | 939, 949, 947 | –, –, – |

No new run had a violation. In the one that missed 2 s, the wiped node needed 5.1 s, and its deliveries count from 5 s. It was not repeated.
The 10-minute attack had a p99 of 1,267 ms, at most 172 MB and no violation. Schedules 1 to 10,000 had no violation at 5e31a12, and a slowest totality of 2.84 s.
`bench-node` took 119, 102 and 95 µs at 0c140fe, and 110 in all three alternating runs of 5e31a12, so a small regression is not excluded.

## With limits on flood amplification

The same command at ea61cb2 on a quiet machine. No run had a violation or a refused read. The one miss of 2 s was not repeated or traced.

| p99, ms | `silent` | `drop` | `delay` | `equivocate` | `withhold` | `lie` | `flood`, worst of three | `mixed` |
|---|---|---|---|---|---|---|---|---|
| 50 x 2,000 | 1,447 | 1,703 | 1,520 | 1,528 | 1,456 | **2,046** | 1,703 | 1,575 |
| 300 x 100 | 857 | 993 | 1,012 | 1,161 | 1,180 | 1,147 | 1,540 | 1,061 |

Schedules 1 to 10,000 had no violation. Their slowest totality rose to 3.78 s, which was not traced.
The 10-minute attack had no violation, a p99 of 1,338 ms, at most 162 MB of memory and 293 MB of disk.

## With the lookup thread and the later return of votes

The same command at d180ca6 on a quiet machine. No run had a violation. Cells with three runs alternated with 59b7380.

| p99, ms | `silent` | `drop` | `delay` | `equivocate` | `withhold` | `lie` | `flood` | `mixed` |
|---|---|---|---|---|---|---|---|---|
| 50 x 2,000 | 1,307 | 1,404 | 1,443 | 1,416 | 1,310 | 1,476, 1,466, 1,439 | 1,535 | 1,413 |
| At 59b7380 | | | | | | 1,454, **2,072**, 1,586 | | |
| 300 x 100 | 907 | 959 | 1,025 | 1,077 | 1,184 | 1,095 | 1,545, 1,464, 1,504 | 1,025 |
| At 59b7380 | | | | | | | 1,987, 1,576, 1,560 | |

On the machine with slow page faults, `flood` at 300 nodes had **2,502**, 1,774 and 1,861.

The 10-minute attack had no violation, a p99 of 1,321 ms, 292 MB of disk, and 159 to 177 MB of memory from minute 3 on. A run of 20 minutes, with the tests running beside it at first, was meant to show a plateau and did not:
the largest node went from 186 to 206 MB, with a peak of 210. It delivered all 2,401,526 messages, with a p99 of 1,628 ms. By calculation, the key filters explain 4 MB of that rise. The rest was not traced.

Two tests of `run.rs` failed once at idle priority with a load average of up to 65, and passed at normal priority. The failures were not traced.

At 862c801, 23 of schedules 1 to 10,000 sent a vote before the engine was told of its fsync; 15e341c fixed that. At d180ca6 none has a violation. The slowest totality is 3.92 s (seed 1669), which was not traced.

`bench-node` took 103, 90 and 98 µs at 59b7380 and 123, 115 and 104 in one alternating series. Five more pairs gave 101 to 134 and 104 to 118, with medians of 105 and 110, and two runs side by side differed by at most 3%.
A regression of about 5% is therefore likely. Some of the variation comes from the tool: its node relays either 2 or 16 MB/s, probably depending on the start time, which selects the stripes of large messages.
