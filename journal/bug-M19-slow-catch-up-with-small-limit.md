# M19: Catch-up is slow with a very small size limit

**Fixed** by a fixed working space; see [gap-deadline](gap-deadline.md#working-space). The test is `small_size_limit_does_not_slow_a_catch_up`. The rest of this entry describes release 0.6.0.

A tester of the outbox fixes found it (model-labelled). It came with the fix of [M13](bug-M13-catch-up-exceeds-size-limit.md). **Partly fixed.**

## How it showed

A new node fetched 47 MB on loopback in 0.8 s with the default limit, in 5.6 s with 16 MiB, and in 7.5 and 12.2 s with 8 MiB; one run each. In a check of the promises,
a wiped node with 16 MiB delivered about 100 messages per second for 95 s, which was less than the load.

## Cause

Once a quarter of the limit is fetched, each chain has a share of a reserve, so that the next deliveries can go on. All stored messages of a chain counted against
that share, including pushes and pulls far beyond its missing head. They exhausted it, and the chain then fetched one message per round trip.
Later chains of a restarted sender had equal shares too, although none of their messages could be delivered.

## Fix

- Only the messages before a slot count against its pull.
- Only chains that wait for no earlier chain share the reserve. Half of it follows their senders' backlogs.
- A chain that may fetch only its head asks for its confirmation at once, since its `prev` names the earlier chain.

## Measurements

Simulated seconds to deliver about 38 MB after a wipe, at ten nodes and 300 messages/s; one run each. "Pruned" means that only three members retain the backlog.

| Backlog | 1,000 MiB | 16 MiB, before | After | 8 MiB, before | After |
|---|---|---|---|---|---|
| Pruned, `wan` | 3.6 | 31% in 60 s | 5.7 | 29% in 60 s | 9.3 |
| Pruned, `lan`, four restarts of all senders | 0.8 | 10.2 | 3.6 | 16.9 | 4.5 |
| Retained, `wan` | 2.4 | 3.6 | 3.8 | 4.4 | 4.4 |
| Retained, `lan`, four restarts | 0.4 | 2.2 | 2.3 | 3.6 | 3.2 |

Without the third change, the last row took 2.9 and 3.6 s.

## Test

`later_messages_in_a_full_backlog_do_not_delay_the_next_ones`, which failed without the fix.

## Second fix

- Pruned history beyond a quarter of the limit is decided only by its last message, so it was transferred twice. The first pass now pulls only headers, with a new packet of wire version 5.
  A bare header is accepted only below the floor, since elsewhere a hostile peer could use it to keep the node from echoing.
- Pulls in flight had a fixed eighth of the limit. They now also take the room that fetched messages leave unused, so the sum is still at most half.
- The pulls from holders were queued chain by chain. They are now ordered by age like all others.

Simulated seconds for the backlog above on `wan`; one run each. The middle column has the first two changes.

| Backlog | Before | Headers and window | All three, and headers of decided ids |
|---|---|---|---|
| Retained, 8 MiB | 5.3 | 4.45 | |
| Three holders, 16 MiB | 6.55 | 4.8 | |
| Three holders, 8 MiB | 11.0 | 6.8 | 6.55 |
| One holder, 8 MiB | | | 6.3 |

The test is `pruned_history_beyond_the_size_limit_is_transferred_about_once`. Without header pulls, it transfers the payloads 1.9 times. The promise check has not been repeated with this fix.

## What remains

Messages that arrive before those that they cite keep the backlog full, so a node mostly still fetches an eighth of its limit per round trip: 9 MB/s with 8 MiB and 120 ms.
More in flight could exceed the limit whenever one response is withheld. The test is `known_issue_m19_small_size_limit_bounds_the_bytes_fetched_per_round_trip`.

## The promise check at cc4d7b7

One valid run of the documented command, on an otherwise quiet host, with 35,356 messages. It fails: a wiped node with 16 MiB took 9.9 s to become ready and 10.4 s for its slowest delivery,
against 10.3 s at 0.4.0. The partial fix therefore does not help this case, whose cause was not traced. No other promise had a violation, and the 18 order reports of 0.4.0 did not recur.

## Third fix: the case of the promise check

A trace of a wiped node with 16 MiB, on the data of such a run (33,000 messages in about 70 chains, three holders), showed three causes.

| | Cause | Fix |
|---|---|---|
| 1 | Only the stall check, every 100 ms, queued pulls of pruned history. A full backlog thus advanced by one reserve, one lookahead of headers or one chain per interval, on any link. | The batch in which a full backlog advances also refills it. |
| 2 | The catch-up prunes about 130 segments with deliveries. Each ranked all 6,000 remembered deliveries, with several searches per slot: 40% of the disk thread's CPU time. | The searches run once per chain, with the same result. |
| 3 | The log writes about 235 MB in 180 segments, because it copies most messages at their delivery and relocates the waiting ones. Each segment needs several syncs. | **None.** |

`pruned_incarnations_beyond_the_size_limit_arrive_within_the_totality_limit` takes 6.2 simulated seconds without the first change, and 1.5 with it.
For the second, a temporary assertion compared the old and the new selection in all store and regression tests, and found no difference.

Real processes, on that data and under 300 messages/s. **The host had two to four runnable threads per core**, so the threads waited longer than they ran.

| | Before | After |
|---|---|---|
| Seconds until `ready`, alternately | 27.4, 24.3, 24.5 | 19.5, 20.7, 12.4 |
| CPU seconds of the disk thread | 4.8, 4.3, 4.7 | 3.5, 3.7, 3.2 |
| Seconds until `ready` with the data in memory; one run each | 9.8 | 8.4, of which the engine waited 3.7 for a core |

**These runs do not show that the promise check passes.** The simulated case with 120 ms is unchanged (6.7 and 6.8 s until `ready`), because round trips bound it.

Cost: a node whose full backlog advances scans its undelivered versions once per batch instead of once per stall check.

What failed: counting the sizes of known headers against each chain's share, so that no chain takes the whole window. The peak of the fetched bytes fell from 12.9 to 10.6 MB,
but with 120 ms only 5,100 of 9,200 messages were delivered after 8 s.

Not tried: the engine spent 30% of its CPU time on one lookup in every key file per own message, and key files are merged only between flushes.

On that overloaded host the promise check still fails: the last wiped node was `ready` after 14.0 s, against 13.8 s with release 0.5.0; one run each, both with a saturated recorder.
The run with the fix also reported 2 lookups and 21 responses. The five that were examined concern records that the node had just pruned, as its `oldest_cursor` shows. The checker missed that, because its cursor client got 410 before it reached that cursor.

## The promise check at 0b7892c

One valid run on an idle host failed three time limits and nothing else. The wiped node with 16 MiB was `ready` after 6.3 s, against 10.4 s at cc4d7b7, and its slowest delivery took 7.8 s.
`progress_time` failed for two messages, with up to 23 s. Both were originals that a roster change had replaced, and arrived as aliases at the next change. Why they were decided only then was not traced.
