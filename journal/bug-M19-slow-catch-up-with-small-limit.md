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

## What remains

A node fetches at most an eighth of its limit per round trip. Pruned history beyond a quarter of the limit is transferred twice, because only its last message confirms it.
A pull of headers alone would shorten that, but needs a new wire version. The test is `known_issue_m19_small_size_limit_bounds_the_bytes_fetched_per_round_trip`.
