# M19: Catch-up is slow with a very small size limit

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
