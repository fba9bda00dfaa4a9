# Fetching a backlog at peak

`run --nodes 50 --rate 2000 --network wan --byzantine 0.2 --behavior B --faults mixed --duration 15` had a p99 of 3.0 to 4.6 s for
every behavior. From second 5 to 9, one node is killed, one is partitioned, and one is killed and loses its disk.

Real runs here use one 32-core machine, tmpfs, MTU 1,500, seed 1, and a build at `opt-level = 2` without LTO that logs a trace line
every 50 ms. Idle-priority jobs kept the machine at 70% to 98%. Each figure is one run unless it lists several. Relay, pull and query
code changed meanwhile, so only adjacent rows are comparable.

## Which messages were slow

Only those of the last second, and mostly at the wiped node. Its deliveries count from second 14, when it is still behind.
`journal/real-process-faults.md` concluded that 2 s is impossible on this link. That was wrong:

| Step | Value |
|---|---|
| One copy of the traffic, with headers and parity | about 10 MB/s of 25 |
| The p99 excuses 300 messages, so the critical message is published at | 14.15 s |
| Bytes up to that message; their time on the link | 141 MB; 5.7 s |
| First request, after a handshake, a probe and a frontier query | 9.3 s |
| Earliest delivery, with 0.2 s to confirm the id | 15.2 s |

The roofline is a latency of about 1.0 s, and 2 s needs 85% of the link. Likewise the wiped node cannot recover in less than 3.9 s, nor
the others in less than 2.1 s. Traces showed four losses:

- A round started only when the previous one was nearly *delivered*. The link idled for 0.7 s, and the window restarted at 256.
- Peers' transports had queued 3 s of pushes, two copies in the node's own stripe. The simulator does not model that queue.
- Retries returned to a source that drops or lacks the slot, and refusals lengthened their timeouts. One slot blocks thousands.
- A root kept receiving two copies of its stripe, which is 16% of its link.

## Changes

| Change, cumulative | p99, ms | Recovery (wiped; others), ms |
|---|---|---|
| None, simulated: `silent`, `mixed` | 2,182; 3,391 | 4,616; 2,679 and 7,215; 7,145 |
| `fetch.rs` with ranked sources, overlapping rounds, no deferral of live pulls; simulated | 1,415; 1,398 | 4,606; 2,996 and 5,053; 2,607 |
| No optional pulls in bulk mode; real from here, `silent` | 2,494 | 5,960; 3,623 |
| The transport drops pushes for a peer that is silent for 2 s | 2,132 | 5,363; 2,690 |
| Wider spread of requests, retries to the best sources, queries wait for fewer replies | 1,601 | 5,697; 2,665 |
| Retry at another source, larger first window, older rounds first; `flood` from here | 2,062 | 5,346; 2,728 |
| Other roots pause their copies | 1,985 | 4,437; 3,030 |

Commit 1563ba5 says that older slots go first, but the field was never set until the committee change below.

Result at 8eaea1a, without a violation:

| Behavior | p99, ms | Recovery of the wiped node | Of the others |
|---|---|---|---|
| `silent` | 1,307 | 4,555 | 2,764 |
| `drop` | 1,684 | 4,459 | 2,501 |
| `delay` | 1,867 | 4,459 | 2,992 |
| `equivocate` | 1,846 | 4,481 | 2,711 |
| `withhold` | 1,881 | 4,884 | 3,036 |
| `lie` | 1,759 | 4,529 | 2,799 |
| `flood` | 1,678 | 4,453 | 2,562 |
| `mixed` | 1,502, 1,570, 1,811, 1,398 | 4,821, 4,478, 4,657, 5,348 | 2,404, 2,835, 2,840, 2,586 |
| `mixed` at 1fb3c04, alternating with the last three | 3,385, 3,942, 3,367 | 6,082, 5,754, 6,223 | 4,140, 5,784, 3,784 |

The second old run had 883 totality violations. With seeds 2 to 4 at ce2b713, `mixed` had a p99 of 1,383, 1,599 and 1,397.
A simulated outage of 60 s at 20 nodes now takes 21.3 s instead of 27.2 s.

## Large samples

Simulated, `mixed`, 2,000 messages/s, with 5% of the nodes offline for 4 s.

| Case | Version | Recovery, ms | p99, ms |
|---|---|---|---|
| 512 nodes, sample 512 | First fetcher (1563ba5); 676 totality violations | 5,678 | 3,189 |
| 300 nodes, sample 216 | With retries at another source | 3,047 | 1,167 |
| 512 nodes, sample 512 | 8eaea1a; median recovery 3,643 | 4,764 | 2,389 |
| 512 nodes, sample 512, queries padded to 26 KB, 400 Mbit/s, MTU 60,000, intervals 280 and 50 ms | Every round asks the whole sample | 1,952 | 1,589 |
| The same | Committees | 1,628 | 1,584 |

At 3,000 members a frontier query has 26 KB, so a round takes 13 MB, and overlapping rounds multiplied that. A target only selects
what to fetch, so later rounds ask 32 random members and take the index that 16 claim. Vote queries for a backlog go to 309 of 512
members. Together these save 41 MiB of control traffic per restart in the padded run. A shorter query encoding would need a new wire
version. A committee that never lies would need about 128 members; instead, a stall or 12 failed attempts for one slot drop all targets and
start a full round.

## 26 nodes return at once

`simulate --nodes 512 --full-quorums --rate 2000 --duration 15 --network wan --byzantine 0.2 --behavior mixed --faults crash`, one run per row.
Returning nodes count in the last second, which sets the overall p99.

| Version | p99, ms: overall; seconds 0 to 13 | Recovery, ms | Totality violations; slowest, ms |
|---|---|---|---|
| f02f2f4 | 4,006; 2,316 to 3,055 | 5,178 | 86; 6,984 |
| Changes to pulls and relays, verified targets, and the last two options below | 3,084; 1,355 to 1,948 | 5,046 | 18; 5,714 |
| fb3a2b2: a minimum window in bulk mode, without those options | 2,884; 1,534 to 2,035 | 4,276 | 3; 5,439 |

The first row's p99 was 2.3 to 2.7 s before the crash, so that part was not caused by it. The middle row also had two send window options that were dropped.
Traces of the returning nodes showed two causes:

- They fetched 1,400 to 2,000 messages/s, no faster than the live rate. Refusals and queues at sources had shrunk the window to about 300 slots.
  It now keeps 140 ms of the configured link in bulk mode, unless responses queue for twice that. A shorter run then fetched about 2,700 messages/s.
- Twelve refusals of one slot looked like a lying committee. The node dropped all targets, left bulk mode and sent thousands of pulls. It now keeps
  fetching while the whole sample verifies them.

128 nodes on 130 Mbit/s were meant as a cheap model, but their sources had no spare capacity, so the figures mislead:

| Option alone, on that model | Longest recovery, ms |
|---|---|
| None; verified targets | 4,502; 4,568 |
| The minimum window | 4,213 |
| A window that shrinks four times more slowly, and never on refusals | 7,969 |
| Refusals raise a source's penalty four times faster | 8,632 |
| Verified targets, and avoid a source for 150 ms after a refusal | 4,096 |
| Verified targets, and hedge after fewer refusals | 4,509 |

The last two were dropped. Their gain at 512 nodes was not isolated, and avoidance made `busy_sources_do_not_shrink_the_fetch_window_of_a_fast_link` miss its minimum request count.

## Refusals and starved slots

Under `flood`, sources with 60 ms of uplink queue refused about half of the requests, and some slots needed 12 attempts. 50 real nodes, p99 in ms:

| Variant | Runs |
|---|---|
| None | 2,151, 2,102, 2,493, 2,112 |
| **Members in bulk mode are served up to 240 ms** | 1,719, 1,813, 1,698 |
| All requests by slot are; this is also what attackers get if they claim bulk mode | 1,962 |
| The same with twice the pool | 1,906, 2,014 |
| Earlier hedging and three times the refusal penalty | 2,178, 1,617 |

The simulator showed none of this at 50 nodes. At 512, the passing run of c712b40 had been luck: changes unrelated to catch-up turned it into 2,217 violations, because uplinks were full. The run of the last section, seed 1:

| Variant | p99, ms | Recovery, ms | Violations; slowest, ms |
|---|---|---|---|
| None | 3,301 | 6,625 | 2,217; 6,625 |
| Served up to 240 ms | 3,836 | 4,524 | 53; 5,989 |
| Up to 120 ms, and the higher penalty | 3,178 | 4,133 | 0; 4,750 |
| The same, and the uplink queue lengthens the vote interval | 2,663 | 3,668 | 1; 5,144 |
| Up to 240 ms, and that interval | 2,684 | 4,004 | 0; 4,453 |
| The same with twice the extension | 2,877 | 3,837 | 0; 4,578 |
| **Up to 240 ms, that interval, and the higher penalty** | 2,726 | 3,694 | 0; 4,538 |

The longer interval cuts congested frames from about 6.5 to 5 MB/s. Seed 2 still had 8 violations without the penalty and 2 with it: a quiet sender's single message was requested 5 s late,
because each round put newer slots of busy senders in its class. Slots now keep the order of four rounds. Seeds 1 to 3 then had no violation, a p99 of 2,733, 3,159 and 2,250,
recoveries of 3,859, 4,018 and 3,498, and a slowest totality of 4,785, 4,852 and 4,894. Several of those slowest slots took 4 s for three attempts, probably at a source that had inflated its
round-trip time. Timeouts now limit that time; the three runs were not repeated afterwards.

## What else filled the downlink

The same run of 512 nodes, with each returning node's received bytes traced by class. The margin to 5 s was 0.1 s, for three reasons:

- **Explicit ids took the whole link for 0.75 s.** `lie-votes` claims a false id in every backlog slot. The node queried those slots because they were targets. No honest reply
  matched, so it asked about 400 voters for up to 928 ids each, 17 MB in all. Its pulls timed out meanwhile, and 4,000 messages then arrived twice. A target is now queried only with a signed header.
- **One equivocator's slot unbound the 31 others in its group**, on live nodes too. A voter with evidence against a key now states that key's ids explicitly, and omits mere echoes.
  With both changes, the queries that needed explicit ids from 60 or more voters fell from 2,697 in 13 s to 21 in the whole run.
- **Bulk mode ended into an overload.** Pushes (10 MB/s), frames (5) and the messages whose pushes the node had just missed (10) exceed the link. Frames now return one handover period after pushes.

| Seed 2 | p99, ms: overall; last second | Recovery, ms | Slowest totality, ms |
|---|---|---|---|
| 59b7380 | 3,159; 3,876 | 4,018 | 4,852 |
| Fewer explicit ids | 2,615; 3,367 | 3,752 | 4,851 |
| **And frames after pushes** | 1,924; 2,058 | 3,642 | 3,642 |

With the fetch order of [catch-up-cpu.md](catch-up-cpu.md) too, seeds 1 and 3 went from 2,733 and 2,250 to 1,722 and 1,525, and their totality to 3,705 and 3,590.

At 50 real nodes, six traced runs of `lie` did not repeat an earlier p99 of 2,046 (1,470 to 1,637). One of three `delay` runs had 1,973: the last 50 requests took 0.6 s, because their timeouts still
allowed for a full link. That allowance now falls with the number of requests. Sixteen simulated runs of 50 nodes (`delay`, `flood`, `lie` and `mixed`, four seeds) show little more than noise:

| p99, ms | None | Fewer explicit ids | And frames after pushes | And the timeouts instead | And both |
|---|---|---|---|---|---|
| Mean, worst | 1,300, 1,693 | 1,283, 1,463 | 1,319, 1,620 | 1,302, 1,575 | 1,263, 1,560 |
| Real `delay`, `flood`, `lie` | | 1,589, 1,913, 1,446 | 1,470, 1,508, 1,512 | | 1,475, 1,595, 1,580 |

## Open

The first round still costs 13 MB at full size.
The minimum window has no regression test, and was not measured on a link that is slower than configured.
