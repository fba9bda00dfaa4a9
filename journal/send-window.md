# Backlogs of senders

After a stall of the whole network, backlogs drained at 300 messages/s, receivers evicted them, and the rule that shared the cache
covered at most 48 senders. Figures are single runs of real processes, set up as in `journal/backlog-fetch.md`.

## Causes

- A sender admitted a new message whenever its window had room, ahead of its queue. Such messages filled the window and the receivers'
  caches, and could not be echoed. With the first version of the new window this left the busiest sender at 3 messages/s, with 12,958 undelivered.
- Senders kept injecting during a stall. Everything injected then must later be repaired by queries and pulls, at a few hundred slots per second.
- A retry repeated up to 512 messages once the blocking one was 10 s old, counted from its signature instead of its injection.

## Design

A sender admits in order, and nothing while its oldest message in flight is about 2.4 s old. The network then holds that much traffic,
whatever the number of senders. Afterwards the sender paces half of what it had in flight, and grows that while deliveries are fast.
A limit from the sender's share of all quotas was rejected by arithmetic: at 3,000 members it gives the busiest sender 0.2 s of its traffic.
A limit that is always on would delay a burst on an idle network by several round trips.

## Partition

30 honest nodes at 1,500 messages/s are split in halves at second 2. The roofline is the roster's budget of 2,108 messages/s.

| Partition; workload | Version | Drained after the heal, s | Later p99, s | Evictions |
|---|---|---|---|---|
| 12 s; 25 s | Before (1563ba5) | 34 | 20.4 | 210 |
| | First window, and repeated votes | 19 | 4.8 | 345 |
| | 8eaea1a | 19.9 | 4.9 | 75 |
| | 8eaea1a without repeated votes | 19.8 | 4.9 | 5,224 |
| 30 s; 45 s | Before (144233f, 8 cores) | | 42 to 49 | 44,000 to 65,000 |
| | 8eaea1a | 35.7 | 11.7, 11.7 | 375, 470 |

The last row drains at 87% of the budget, including the tail of replies that wait for their links. Repeating the open votes in frames was
expected to be the main gain. With the window and the fair query queue in place, it only saves evictions at this size, where queries are cheap.

## CPU stall

30 nodes, 2,000 messages/s for 50 s, `withhold,flood`, 300 MB retention, with all nodes on two cores for 9 s near the start.

| Version | Undelivered | p99 of the worst and the last second, s | Totality violations |
|---|---|---|---|
| Window, admission out of order | 12,958 and 10,998 | infinite | 10 and 0 |
| Admission in order | 0 | 13.7; 6.1 | 65 |
| Retry age from the injection; a congested root injects like any sender | 0 | 15.9; 3.8 | 58 |
| Pacing (8eaea1a) | 0 | 14.3; 4.7 | 225 |

The violations that the last report lists fall within the stall, which the fault schedule does not know of. The third run had at most 260 MB of
memory and a 294 MB log. It drains at about 2,300 messages/s, of a budget of 2,812. At an egress ratio of 2.3, that fills the busiest uplink,
so only 300 messages/s are spare.

## The busiest sender restarts

50 nodes, 2,000 messages/s for 20 s, `mixed`. The sender of 23% of the traffic is offline from second 5 to 9.

| Version | Its recovery, s | p99, s |
|---|---|---|
| 1fb3c04 | 2.8 | 5.4 |
| ce2b713, which injects 2,400 messages at once | 1.9 | 6.7 |
| Paced from a limit of 4 MiB (8eaea1a) | 1.9 | 3.4 |

This still **misses** 2 s. A sender's chain is FIFO, and its backlog shrinks by only 100 to 200 messages/s while its clients add 470.
Its uplink carries each message two to four times. One entry root per message would halve that, but each faulty root would then stall the chain; it was not tried.

A simulated trace shows the limit. The sender signs nothing for 1.9 s, and then its uplink is full at about 700 messages/s: 7 MB/s of injections,
8 MB/s of answers to pulls and 6 MB/s of pushes. Its messages take 1.0 to 1.7 s instead of 0.55. Simulated p99 in ms, one run per seed:

| Version | Seed 1 | 2 | 3 |
|---|---|---|---|
| fd565dd | 2,993 | 2,306 | 1,593 |
| With a return limit of 8 MiB | 4,247 | | |
| With growth of up to 4 MiB per window | 2,728 | | |
| With no direct pushes to the sender's own stripe while it has a limit | 3,212 | 2,228 | |
| With the last two | 2,583 | 1,939 | |
| Those on ec7df9d, refusing pulls of common messages; of any second copy | 2,261; 3,653 | | |
| Those two after the changes to pulls and relays; without them | 3,180; 3,164 | | |
| fb3a2b2, with none of these | 3,195 | 1,707 | 2,161 |

The gain did not survive the other changes, so none was kept, and the miss remains.

## Bursts of all senders

128 simulated nodes, otherwise as in "A network-wide burst" of `journal/relay-load.md`. Senders injected 10 s of traffic at once. Caches filled with messages
whose ancestors were missing, and a node delivered 711 messages in the first 6 s.

A sender now gets a limit when it exceeds a quarter of its quota's rate by 256 KiB: its quota's share of 0.75 s of the budget. Steady traffic never has one,
so a peak that starts at once is not delayed. A fixed limit of 4 MiB was rejected by arithmetic: it holds back only the four busiest senders.

| Version | p50, s | p99, s | Ingress ratio |
|---|---|---|---|
| 8e77325 | 5.8 | 13.4 | 1.75 |
| 256 KiB, 1.5 s of the budget | 3.7 | 12.3 | 1.57 |
| 128 KiB, 0.75 s | 2.7 | 12.0 | 1.51 |
| After the changes to pulls and relays, without the limit | 5.5 | 13.1 | 1.76 |
| The same with 256 KiB and 0.75 s, and the two options that the last section dropped | 2.4 | 11.4 | 1.57 |

The final combination was not run on this trace. The links allow about 8.5 s. The cost: a lone burst of 2 MiB on an idle network of 32 nodes takes 1,017 ms instead
of 777. It would take 1,735 if a sender that sees no other traffic did not get the whole 0.75 s.

With 200 ms per fsync at 128 nodes and 2,000 messages/s, fd565dd had a p99 of 12 s. `journal/slow-disks.md` continues from there.

## Slow deliveries with little in flight

With 300 processes at 100 messages/s on a machine short of CPU, votes made every delivery slow, whatever the message rate. The window took that for congestion and kept halving.
Two runs left 38 and 94 messages undelivered after 6 s, and 1fb3c04 left 0 and 30. The window now stays open while deliveries continue and under 6 MiB is in flight. One run then delivered
everything, with a p99 of 4.3 s and 37 late deliveries. Stolen CPU time varied from 11 to 34% among these runs, and the change has no regression test.
