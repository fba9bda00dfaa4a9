# Checking the promises under retention and roster changes

Model-labelled, by a checker that wrote no product code.

## Problem

The [promise check](promise-check.md) had no pruning and one roster, and it trusted the ids that nodes reported. It passed eight times on a build that reordered updates at a key rotation
and recorded gaps that peers could fill. Under retention, a 404, a 410, a gap, an unverified link and even a repeat are sometimes correct, so the checker must know what each node held at each time.

## Options

| Option | Verdict |
|---|---|
| Excuse all of these at nodes with small retention | Rejected without a run. It accepts findings 3 and 4 below. |
| Read the nodes' files | Rejected. It shares the product's decoder and does not work across machines. |
| Derive retention from what clients see | Chosen. A prober reads `oldest_cursor` every 0.1 s, and the cursor client's stream maps it to ids. A stream that starts after pruning records the checkpoint of its start. |

- Sender order is also checked by request times, without `seq`. An update that is signed again gets a higher `seq`, so `seq` order alone can hide "closed, open, closed".
- Ids and signatures are checked with the `blake3` and `cryptography` packages, from the header table in the manual and the keys that `init` printed.
  Verifying a whole log again after a wipe saturated the recorder for 8 s, so results are cached.
- A starved node is stopped for 196 of every 200 ms. That needs no privileges, and does not depend on how the scheduler groups processes.

## Findings in the product

| | Observation | Mechanism |
|---|---|---|
| 1 | 38 updates arrived twice, unmarked, also at nodes that retained the first copy | A sender with short retention had pruned the key, and signed a retry in the middle of a chain. Receivers looked keys up only at forks and chain starts. |
| 2 | A wiped node needed 30 s for 23,000 messages that 3 of 10 members held | The answers that reported a retention floor also moved the head, which discarded them. |
| 3 | A wiped node recorded 11 gaps that three healthy members could fill | Slots below the floor were requested only when a successor was inserted. The second last slot of a chain, whose id was known first, was never requested. |
| 4 | Links to retained messages were unverified after a gap | The gap raised the chain's retention floor above the messages before it. |
| 5 | After the fix of 2, the same run needed 9.8 s. In the simulator, 9,600 messages in 48 closed chains took 49.6 s with a limit of 32 MiB, and 2.6 s with the default | A closed chain longer than its share of the lookahead ended in an undecided tip. Each share waited 1.5 s for a query. |

Each became a simulator test. The first guess for 5, one round trip per chain, was wrong: 16 chains of 3 messages passed.

## Faults of the checker

Each was traced in the record before the checker changed.

- It cited pending updates at release 0.1.0, which refuses that (85 reports).
- It reported the 422 for a reply to a queued update that had failed (1).
- It reported the 422 for an expired key that a concurrent request had given other content (1).
- It was too lenient: a review found that the wait for a gap excused every message at that node, not only the gap's descendants.

## Runs

These are all runs, on loopback, with data in memory except in the rehearsals, on 32 shared cores at a load average of 20 to 65. Times are noisy, and `SIGKILL` does not test fsync.

| Schedule | Arguments of `local` |
|---|---|
| All faults | `--rate 200` |
| Retention | `--rate 200 --retention-mib 0 16 8 24` |
| One wipe | The same with `--duration 62 --fault-kinds quota quota quota wipe --fault-interval 11` |
| Rotations | `--nodes 7 --rate 200 --duration 100 --fault-kinds rotate isolate-rotate revoke quota kill-all --fault-interval 3` |
| Disk losses | `--nodes 7 --rate 100 --duration 100 --fault-kinds kill isolate-wipe restore kill-all-wipe rotate immediate-wipe isolate-rotate revoke --fault-interval 2` |
| Tiny logs | `--nodes 7 --duration 100 --retention-mib 0 4 2 8 --fault-kinds kill pause starve rotate kill-all revoke --fault-interval 4` |
| Mixed | `--rate 150 --duration 120 --retention-mib 0 6 4 0 12 --fault-kinds kill restore isolate-rotate kill-all-wipe revoke starve isolate-wipe --fault-interval 5` |
| True gaps | `--nodes 7 --rate 150 --duration 150 --retention-mib 12 8 16 --fault-kinds wipe --fault-interval 75` |
| Upgrade | `--upgrade-from` release 0.1.0, `--duration 60 --fault-kinds kill rotate kill-all wipe` |
| Rehearsal | The commands for several machines: 15 nodes, 200/s, 140 s, retention as above, 9 faults with pauses for partitions |

| Build | Schedule | Seed | Messages | Longest totality time | p99 | Result |
|---|---|---|---|---|---|---|
| 2f40deb | All faults | 7101 | 22,438 | 7.86 s | 0.19 s | Invalid: saturated recorder |
| 2f40deb | Retention | 7102 | 23,064 | 30.56 s | 3.15 s | **Findings 1, 2** |
| 968cae8 | Upgrade | 7103 | 16,995 | 4.08 s | 0.35 s | Checker fault |
| 968cae8 | Upgrade | 7103 | 17,112 | 4.32 s | 0.22 s | Pass |
| 968cae8 | True gaps | 7104 | 19,987 | 2.35 s | 0.10 s | **Finding 1** |
| 968cae8 | Rotations | 7105 | 17,394 | 0.54 s | 0.16 s | Pass |
| 968cae8, with tracing | One wipe | 7106 | 11,710 | 9.51 s | 0.16 s | **Findings 1 to 3**; a repeat with more tracing failed too |
| 968cae8 | Rehearsal | 7107 | 24,717 | 16.57 s | 0.25 s | **Findings 1 to 4**, checker fault |
| c62dcf3 | Disk losses | 7108 | 9,273 | 1.79 s | 0.09 s | Pass |
| c62dcf3 | Tiny logs | 7109 | 29,536 | 0.82 s | 0.14 s | **Finding 1** |
| Drafts of the fixes of 1 to 3 | Retention | 7102 | 24,113 | 9.83 s | 1.12 s | **Finding 5** |
| The same | True gaps | 7104 | 19,964 | 2.09 s | 0.10 s | Pass |
| The same | Tiny logs | 7109 | 29,627 | 0.55 s | 0.15 s | Checker fault; the same record then passed |
| b12cc6c | Mixed | 8211 | 16,592 | 8.21 s | 0.15 s | **Time limits**; passed once 5 was fixed |
| b12cc6c | `--nodes 30 --rate 60 --duration 120` | 8212 | 7,176 | 1.13 s | 0.13 s | Pass |
| 5616e97, all five fixed | Mixed | 8211 | 16,993 | 2.80 s | 0.15 s | Pass |
| 5616e97 | Retention | 7102 | 24,895 | 3.91 s | 0.18 s | Pass |
| 5616e97 | Rehearsal | 7107 | 25,325 | 4.53 s | 0.21 s | Pass |
| be27c95 | Upgrade | 9301 | 16,572 | 2.83 s | 0.21 s | Pass |
| be27c95 | True gaps, `--fault-kinds quota rotate wipe quota quota quota --fault-interval 22` | 9302 | 21,801 | 1.41 s | 0.10 s | Pass |
| be27c95 | Retention | 9303 | 24,627 | 4.74 s | 0.16 s | Pass |

**The margin after a wipe is thin.** With small retention the node was `ready` after up to 3.3 s, and the recorder then needed over a second to read its log again.
The default rate is 200/s for 130 s instead of 300/s for 90 s, which keeps that log about as long. No run produced a `late` record, so only the checker's unit tests cover its acceptance.

## Review of changed fault tests

| Change | Verdict, by reading |
|---|---|
| The lifecycle test reads aliases | Stricter. It rejects every repeated payload. |
| The rotation tests accept one alias directly after its original | As strict for clients, who still get each update once and in order. |
| The retry after a disk loss sets the clock 3 hours ahead | Needed for two decided copies, **but it dropped the case of an unchanged clock**. A new test covers that, and passes. |

## On separate machines

Commit 2020c8a, 15 members on five machines, 20 ms round trips, 0.5% loss, 300 messages/s for 140 s, unequal retention. The faults were three power losses (one of all machines),
two partitions, two key rotations, a starved node and a wiped one. The check passed: 35,857 messages, 854,058 records, no gap and no `late` record.
Totality took at most 4.77 s and recovery 4.88 s, of 5 s each. The p99 between unaffected nodes was 0.34 s.
