# The rebuilt engine in the scale model

512 processes with full quorums, 20% attackers, 2,000 messages/s, pacing at 200 Mbit/s, MTU 60,000, on 88 four-core hosts. Each row is one run, and most are on different hosts.
Runs of 7 to 15 s waited only 3 to 5 s for the last deliveries. The target of 2 s under `mixed` was **not reached**.

| Change before the run | Behavior, vote and batch interval in ms | p50, p99 in s | Median host CPU |
|---|---|---|---|
| First build | `silent` | Collapse: 490,000 queried slots per node | 86% |
| Queries limited per voter; the stall timeout follows the decision time | `silent`, 125 and 20; 250 and 40 | p99 4.7; 2.5 | |
| A shorter burst, standing queues (8e114e3) | `silent`, 150 and 25 | 1.06, 1.76 | 56% |
| | `drop` | 1.42, 3.08 | 65% |
| | `mixed` | 3.56, 8% undelivered | 79% |
| Holes, queries, graded burst, cheaper counting (33fa6cb) | `drop`, 200 and 25 | 1.28, 2.36 | 53% |
| | `mixed`, 15 s | 1.98, 5.57 | 71% |
| 518e1fc | `mixed`, 60 s, 5% crash | 2.20, 14.4 | 73% |
| A draft of 4662d0d, and the send window's repair time | The same | 5.10, 23.6; 0.6% undelivered; 13 s at about 300/s | 80% |

The last two builds then ran on the same 176 hosts, with default intervals, `mixed`, 30 s and a crash. Both broke totality. The later one was kept.

| Build | p50, p99 in s | Quiet senders' p99 | Longest recovery | Undelivered after 10 s |
|---|---|---|---|---|
| 518e1fc | 3.58, 14.4 | 14.4 s | 16.3 s | 43 of 59,996 |
| The later one | 1.76, 11.5 | 5.2 s | 9.1 s | 3 of 60,052 |

15639e2 had p99s of 2.83 s (`silent`), 1.72 s (`mixed` at 1,000/s) and 4.86 s (`mixed`, 20 s), and with a crash half of the messages never reached everyone.
Those runs paced at 400 Mbit/s, and `mixed` had neither attacking hubs nor floods that imitate honest senders.

## Faults found by tracing

- **Holes divided the votes.** A vote is counted down to the nearest hole, so no tally showed that the missing messages existed. A flooded chain advanced by ten messages per second,
  unevenly, and honest replies to it blocked their own chains. The honest end is now computed across holes.
- **Holes were reported once.** One that came while its sender's allowance was used up was never requested. Each chain's first holes are now scanned periodically.
- **One query limit for all chains.** Queries about equivocators delayed those for chains that others had delivered. A selectively sent chain's deliveries spread over 3.8 s, and then 0.1 s.
- **A flood at its quota kept the burst and the uplink queue exhausted.** Both are now open in proportion to the unused quota.

Twice the uplink at the same budget, and borrowing only to 30% or 65% of the budget, did not help.

## Bottlenecks at c4d435f

- **The largest hub's chain.** It has 15% of the messages, sends 7% of them again, and each lost one blocks the rest. Its send window takes that wait for overload:
  at 518e1fc it sent nothing for seconds and then up to three times its rate, and its outbox grew to 3,300 messages. Allowing 2 s for repairs did not end the long waits.
  The window needs a signal that separates queueing from loss.
- **Floods within hub quotas** add about 4 MB/s. Small messages of quiet senders then often take 0.5 to 0.8 s to reach the median node, and each vote round takes 0.3 s.
- **Restarted nodes** need about 9 s to catch up under a flood, which breaks totality. Probably their links have too little spare capacity.

## Feedback loops on busy hosts

The simulator gave a p99 of 2.07 s for the same 512 nodes, so the send window was not the first cause. Traces of real runs showed work that grows when hosts are slow.
All rows are single traced runs of 12 to 24 s under `mixed` with one seed. Only variants in the same row ran on the same hosts.

| Change | Effect |
|---|---|
| A miss counts against a parent only if its sender has none in other stripes | Simulated: 9.3 parent changes per node instead of 17.6; the p99 did not improve |
| The pacer keeps 80 ms of credit while packets wait, not 20. A busy process flushed too rarely to use its uplink | A small message reaches the median node in 276 ms instead of 340; 1.9% are pulled instead of 3.8% |
| Pulls of holes, retries and parent scores wait longer while decisions are slow | Not timed alone. A factor of 0.15 instead of 0.5 gave 5.0 reroutes per node instead of 2.2 |
| Pulls: retries no longer all go to one peer; the timeout follows first responses; twice the window | Not timed alone. Before, a third of a catch-up's requests waited 2.5 s at silent peers. Catch-up still took 7.1 to 9.5 s, on slower hosts |
| Frames aligned to the wall clock (7baf8c5), so that a round takes one interval | **Removed.** Frames still arrived over the whole interval, and sockets dropped 66,000 datagrams instead of 24,000 |

The result depends on the hosts more than on any of these. With a median host at 69 to 72% CPU, the median node's p99 was 2.2 to 2.4 s, and the slowest node's 2.5 to 4.4 s;
two hosts' summaries were missing. At 77 to 83%, with a crash and the later pull changes, the median node's was 7.5 s or more, totality broke, and messages were undelivered at the timeout.
Whether those changes contributed was not separated. On one host that lost about half its speed, all six nodes followed and still fell further behind.
