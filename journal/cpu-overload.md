# CPU overload

**Problem.** 300 nodes at 100 messages/s saturated one 32-core machine, and four of eight behaviors collapsed. A node that lacked CPU did more work: it queried
and pulled what was merely late. The same feedback ended the runs in [full-scale.md](full-scale.md).

**Method.** `run --network wan --byzantine 0.2 --faults mixed --duration 15` with default node settings and seed 1, on a 32-core AMD EPYC virtual machine and its disk.
Times are in milliseconds, and a dash is an infinite p99. Other jobs took 0 to 7 cores during the 300-node runs, and up to 20 during the 50-node runs. The machine is
noisy: one build gave `flood` a p99 of 1,873, 3,276, 5,506, 2,443 and 7,483, the last with 30 totality violations. Single runs below show only large effects.

## Where the CPU goes

`perf` over the whole machine under `drop`, with the CPU delay in place. A node may use 0.1 core.

| Part | Cores |
|---|---|
| Honest engine threads | 13.1 |
| Honest disk threads, about 600 µs per commit | 2.4 |
| Honest HTTP threads | 0.8 |
| Byzantine processes (4.6 to 5 under `withhold`, `lie` and `flood`) | 3.4 |
| Harness | 0.3 |

Of all engine threads' time, `sendmmsg` with loopback delivery takes 29% (about 8 µs per packet), `recvmmsg` 7%, frames 8%, signatures 6% and link emulation about 10%. The socket calls
are near the 7 µs that a small UDP packet costs by itself, and no engine function exceeds 3% of the machine. **The cost of one vote packet was therefore not reduced**; the gains come from sending fewer.
The exception is wake-ups. The emulated link woke a node every 5 ms, and so did an empty signature batch. A node now sleeps until its next batch, and the link takes its start time from the
kernel. These two were not measured alone. The link used to add up to 5 ms per packet to its configured delay, so `wan` latencies of older commits are not exactly comparable.

## Why attacks multiplied repairs

Honest nodes sent all of the counted requests. `pull_requests` and `pull_timeouts` count targets, not packets: 2.8 million requests travelled in 350,000 packets.

- **Queries spread floods.** A node pulls a slot that a peer queries, and then queries it too, even if its quota refuses the message. Each node also admits other
  incarnations of `flood-incarnation`, so all nodes pulled all of them.
- **Old entries were queried while their votes arrived.** A message that had been throttled for 2 s became urgent as soon as it had ready votes. A trace showed that these were
  most of the urgent queries under `withhold` and `flood`.
- **False names were charged afterwards.** A liar could start 256 pulls of several attempts every 8 s, because its debt was capped at 64.
- **Late decisions delayed pulls, and late pulls delayed decisions.** The overload delay then stayed at its maximum of 1 s.

## Each change

300 nodes, one run each, 6 s to drain, without LTO. Each row adds to the one above. An asterisk marks violations of totality or liveness.

| Change | `withhold` p50, p99 | `flood` p50, p99 | Other effect |
|---|---|---|---|
| 0c140fe, best of the three runs below | 11,878, –* | 19,221, –* | |
| CPU delay from the share of time not asleep; sleeping between batches | 5,089, –*; 9,070, –* | 14,996, –* | 92 to 126 million queried slots |
| Fewer routine queries, less delay for pulls, no allocation per queried slot | 2,146, 4,500* | | 20 million slots |
| Delay from waiting time; a pause is no overload; open pulls count as a liar's debt | 1,418, 2,790 | 6,107, –* | `withhold` timeouts 2.4 to 0.9 million |
| Lower pools and quotas with the delay | 1,073, 2,595; 1,026, 2,275 | 1,692, 3,745; 3,097, 6,725* | |
| No queries for advancing or throttled entries (about 8e77325) | 1,041, 2,248 | 1,124, 1,638; 1,531, 4,725 | Queries 2,975 to 1,510, and 2,382 to 1,471 |
| No pulls of queried incarnations (a723f9c) | | The five runs under Method | Pulled messages 535,000 to 95,000 |

Three alternating runs of 0c140fe and ec7df9d with the client change of 241a5e9, 10 s to drain, steal time 0 to 6.2%:

| p99 | Before | After |
|---|---|---|
| 300 x 100, `withhold` | –*, –*, –* | 1,695, 1,787, 2,204 |
| 300 x 100, `flood` | –*, –*, –* | 2,308, 2,097, 2,386 |
| 50 x 2,000, `delay` | 3,428, 4,688*, 2,636 | 1,861, 1,827, 1,822 |

The attackers run the same driver. In a passing `flood` run they sent about 99% of the packets that they send in the simulator, and in the worst run 90%. Starved, they had sent a third.

**Costs.** With spare CPU the delay is zero, and so it is in the simulator. `simulate --nodes 600 --rate 2000 --duration 5 --behavior mixed` went from a p50 and p99 of 1,004 and 1,530
at 0c140fe to 919 and 1,391 at a723f9c, other commits included. Run side by side on `lan`, three times each, the p50 at 1 message/s and 10 nodes was 36, 20 and 29 before and 29, 23 and 27 after. At 2
messages/s and 100 nodes it was 97, 134 and 133, then 120, 100 and 114. An overloaded network pays about three times the delay in latency, and holds an honest sender near its quota back like an attacker.

## 50 nodes were bound by disk reads

With idle cores, `delay` had a p99 of 4,081 on the disk and 1,703 on tmpfs. When three nodes returned, each member loaded the whole period into its page cache to serve a fortieth of it. Reads
reached 1.1 GB/s and took 29 ms each, on the engine thread, and writes took 9 ms instead of 0.5.

| Reads before a 4 MiB window is loaded | Bytes read | p99 | Slowest recovery |
|---|---|---|---|
| 6, without the kernel's read-ahead | 13.8 GB | 2,850 | 6,524 |
| Never; with and without the kernel's read-ahead | 4.1; 1.4 GB | 3,644*; 4,026* | 5,856; 6,990 |
| 200, without | 2.0 GB | 2,471 | 6,892 |
| The same, and a small sample's reply pool ignores the CPU delay | 1.7; 2.2 GB | 2,026; 1,883 | 4,885; 4,271 |
| **The same with the kernel's read-ahead** (bfc716d) | 4.4 GB | 1,876 | 4,730 |

The kernel's read-ahead stays, because replay reads sequentially. A disk with slow seeks was not measured. The p99 now comes from the last second, in which the wiped node's deliveries begin to count.

## All behaviors

One run each at 943dbea, with the default drain and verification. **No run had a violation, and three missed 2 s.** Other jobs took 2 to 5 cores at 300 nodes and 8 to 17 at 50.

| | `silent` | `drop` | `delay` | `equivocate` | `withhold` | `lie` | `flood` | `mixed` |
|---|---|---|---|---|---|---|---|---|
| 300 x 100, p99 | 1,326 | 1,466 | 1,177 | 1,823 | **2,668** | **2,270** | **3,917** | 1,908 |
| Steal time, % | 5.3 | 4.3 | 6.1 | 3.5 | 2.6 | 2.7 | 2.5 | 2.1 |
| System core-seconds in the first 2 s; later about 20 | 30 | 30 | 23 | 33 | 39 | 35 | 43 | 34 |
| 50 x 2,000, p99 | 1,494 | 1,960 | 1,838 | 1,739 | 1,800 | 1,560 | 1,927 | 1,708 |
| Steal time, % | 2.6 | 4.0 | 2.8 | 1.5 | 2.1 | 1.4 | 0.0 | 0.2 |

Ten minutes earlier, at 241a5e9, `withhold` had 1,226 and `flood` 1,583, both with 22 system core-seconds at the start, and `lie` had 2,114 with 36.

## Wrong guesses and rejected options

- **That longer intervals would suffice.** They helped `silent`, but attacks cost CPU per message and per queried slot. At a fixed 250 ms, the simulated p99 is already 1,400.
- **That a paused node is overloaded.** It came back with the maximum delay, postponed its queries, and recovered in 6 s instead of 2.
- **That every pool should shrink.** Disk reads count as waiting, so the members that served a returning node refused it.
- **Allocator settings.** In the first 2 s, the heaps grow by about 5 GB. If the hypervisor has reclaimed those pages, zeroing them takes up to 27 more core-seconds, and the first seconds decide the p99. That explains
  much of the variation between runs. Without huge pages the start was cheap, but the p99 was 2,771. Keeping large allocator pages out of huge pages saved a third of the memory, but
  a full-size node took 118, 150 and 153 µs per delivery instead of 99, 103 and 122.
- **Nodes at normal priority**, to use the 13% of idle time: 5,153 and 5,093, against 5,506 and 2,443.

**Open.** `lie` still causes 1.9 million timed-out targets and `withhold` 0.9 million. The engine thread still reads the disk itself. Nothing here was run on separate hosts.

## Floods on too few cores

The `flood` run that broke totality was no accident. With `taskset` to 22 or 24 cores, 7e5c255 collapsed in three of five runs, and had a p99 of 7.4 and 7.6 s in the others.
Per-second counters of a scratch build showed four causes:

- **A quota applied once per stripe.** A root sees the other stripes late, so each admitted a flooder's whole rate, and each admitted other forks. Every node then pulled up to 760 headers/s.
- **Flood messages shared vote groups with honest ones**, because a leaf behind a throttling relay never throttles.
- **The delay was too gentle.** Nodes with little work waited 15 to 30% of the time and kept sending frames, while the attack's victims ran once per second. The quorum needs the victims.
- **A slow node loses votes**, and its queries were 5 s apart. Hints named only a chain's oldest and newest slot, so a query decided almost nothing.

p99 of single runs, beside other jobs; one of them took 27 GB by mistake during part of the 22-core series. The rows are not cumulative unless they say so.

| Change | 24 cores | 22 cores |
|---|---|---|
| None | –*, 7,429 | 7,604, –*, –* |
| A limit on concurrent forks | 6,810* | |
| Separate groups for heavy senders | 6,237 | |
| Both | 5,287 | |
| A window of predecessors | | 17,095*, 7,535* |
| Forks and window | | 11,533*, –* |
| All three | 3,868 | 7,981*, 6,089 |
| All three, and urgent queries postponed by at most 500 ms; the base from here | | 11,007* |
| 12 or 25 instead of 5 ms per point | | 4,846; 3,576 |
| A delay that decays over 3 s | | 4,781 |
| A squared term from 5%; from 15% | | 3,613; 6,643 |
| The first, with later header pulls for suspect senders | | 4,737 |

The squared term now starts at 10%, because starting at 5% cost `withhold` on 32 cores 2,239 against 1,747. It let a pause under 1.5 s cause the full delay, and we first relaxed the test. The waiting share now rises by at most
10 points per iteration, so a pause causes under 150 ms again, and a starved node needs three iterations for the full delay.
A wrong guess was that victims spend their time on replies. Their profile is flat, and only 40% above the others'.

One 32-core run then took 5,050 ms for totality, and its report was lost. With the checker's limit lowered for diagnosis, nearly all slow deliveries were at healed nodes, for messages
delivered just after their round. Further rounds removed those. A Byzantine fork still took 3.3 s in one of three runs.

Alternating runs on a quiet machine, none with a violation:

| `flood`, p99 | 7e5c255 | ea61cb2 |
|---|---|---|
| 300 x 100 | 3,150, 1,538, 1,502 | 1,540, 1,506, 1,462 |
| 300 x 100 on 22 cores | 2,094, 3,184, 2,327 | 1,930, 1,953, 1,864 |
| 50 x 2,000 | 1,535, 2,072, 2,009 | 1,599, 1,669, 1,703 |

The first old run was also the first on its machine, which probably explains it. On the machine with slow page faults, the new engine had 2,340, 2,414 and 2,498, and the old one 2,525 to 5,235.
Touching memory at start-up would hide that stall from the test and gain a real node about 100 ms once, so it was not built.
