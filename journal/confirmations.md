# Confirmations

## Problem

A signature shows who wrote a record, but not that a node has sent all records. In the agency trial a mock server dropped one, and `subscribe` exited 0. A crew on a slow link must be able to read a filtered stream without trusting one operator.

## Options for the order

Any `K` nodes include an honest one, so `K` equal copies prove a delivery. The order is the hard part, because a checkpoint stores one `seq` per chain: printing a record too early skips its predecessor for good.

| Option | Verdict |
|---|---|
| Print at the `K`-th copy | A liar omits P and sends R. With one fast honest node, R passes P |
| Follow `prev` | On a filtered stream, most predecessors are not sent |
| Print what heads the queues of `K` nodes | Honest nodes order concurrent records differently, so it deadlocks |
| Wait for every signed predecessor that any node has sent | A liar sends a real record outside the filter, and blocks its sender forever |
| **Decide each sender's lowest open record (kept)** | A node that has sent a later `seq` has voted against it. Among `2K - 1` answers one side has `K`. A copy counts only once the links that the same node has sent are decided |

A dependency through records that the filter skips is invisible in the signed data. It keeps its order among honest nodes, but a liar can swap it. With two honest orders X, Y and Y, X and one silent node, a client cannot tell who lies, so no rule can do better.

## Details

- Only the copy that completes `K` keeps its payload. A window of whole records could deadlock between two nodes that caught up in different orders.
- A gap is a vote too. If a liar's omission and an honest gap add up to `K`, the record becomes an explicit gap, not a silent loss.
- The checkpoint passes skipped records as far as `K` streams have. `ancestors` marks are one node's statement, and are not adopted.
- A copy without its payload verifies, so the reader checks that too.

## Tests

500 seeded histories, with a liar that omits, adds, replaces and reorders records and claims gaps. The first version failed one: a liar that sent a false record and a gap over it got a gap printed. A node's gap now counts only if it has not sent the record.
The end-to-end tests put an editing proxy in front of a real node. Replaying 41,243 records from three nodes took 18.4 s against 2.8 s from one without verification, in one run on a busy machine: each copy is parsed and verified by itself, on one thread.

## On a slow link

`python/tests/benchmark_confirmations.py`: ten processes at 2,000 updates/s with the usual sizes, and a subscriber with `--near` whose three nodes share a token bucket of 2 Mbit/s with a queue of 400 ms. The link and the federation have no propagation delay.
The times are from the call of `publish` to the subscriber's output, for 60 urgent updates each on an idle machine.

| The third node | Median | Maximum |
|---|---|---|
| Omits every record | 149 ms | 837 ms |
| Alters them | 146 ms | 227 ms |
| Fills the link with heartbeats | 239 ms | 1,293 ms |

Three further runs of 80 updates each had maxima of 728, 174 and 990 ms for the first, and 1,467, 1,013 and 1,308 ms for the last.
At a load average of 130, the maxima for the first and the last were 993 and 1,697 ms. Ten members hide one cost: a filtered stream reports its position with 45 bytes per sender, at doubling intervals of up to 300 s.
With 3,000 senders and three nodes, that is 405 KB, or 1.6 s of this link. It is calculated, and not fixed. Sending the report in parts would delay the end of `--no-follow`, which waits for it.

An honest node was reported for an omission after an outage of 10 s, because its heartbeats state no lag in the middle of a backlog. Its timeout now starts again at each sign that it is behind.

## Exact rules

The [manual](../docs/cli.md#confirmations) has the summary.

These are the rules since [E2 and E3](bug-E2-E3-confirmations.md), which also replaced the handling of gaps, the skipped records and the omission timeout described above.

| A node | What `subscribe` does |
|---|---|
| Alters a record, or has over 2^20 gaps and checkpoint entries that others lack | Warns, and stops reading that node. It fails once fewer than `K` are left |
| Omits a record | Warns 10 s after the others have sent it, whatever the node says. If it has reconnected since, the warning says that instead |
| Answers 410 | Asks it for gaps instead, and goes on reading it. If the 410 is about a mark, it [asks again](bug-E21-confirmations-drop-node-at-mark.md) |
| Sends a record or gap that `K` others pass without it | Prints nothing. If they have only moved on to a later incarnation, it is kept, and printed as `late` should `K` send it |
| Has a gap where no `K` agree | Prints a gap once `K` nodes have got there and the rest cannot change that. A node no longer counts after 10 s, unless it has sent a record in the last 10 to 20 s that was signed before the dispute began |
| Disagrees without a gap, and neither side has `K` | Fails before that record once every node has answered, and names both sides |
| Disagrees on `unverified_links`, `late`, `duplicate_of` or `possible_duplicate` | Waits up to 2 s for `K` equal copies. Then a link is unverified and a duplicate possible if any node says so, and the other two fields are dropped |
| Is 262,144 records ahead | Is not read for up to 5 s. Then only the records that others have sent count, and its stream starts over later |

The checkpoint gets no `ancestors` marks.
