# E2, E3, K26: One liar, or one honest restart, defeated `--confirmations`

**Found by** a tester of release 0.9.0 and by a review (model-labelled).

| How it showed | Cause |
|---|---|
| A liar beside an honest gap removed 9 of 10 closures | Records and gaps were decided apart. A gap counted by its end, so a record inside it was decided first, and the checkpoint then covered the gap |
| A liar changed `seq`, `links` and `late` | Votes compared the id, and the copy that completed them was printed |
| A liar took 500 MB and slowed the output to 10 records/s | Each node had its own checkpoint, which was copied at each heartbeat and sorted at each event |
| With a filter, a sender's restart gave a hang or 410 | Those checkpoints applied `ancestors` marks, which delete the entries that the confirmed checkpoint needed |
| A gap at one node pinned the checkpoint | Only a later record closed it, not a heartbeat |
| A node that had pruned more was dropped | 410 was a fatal error of that node |
| A liar suppressed the omission warning, and moved the start (K26) | Its own lag and reconnections restarted its timeout. The start was the `K`-th lowest, which is the highest of `K` answers |

The common cause: three separate mechanisms decided on records, gaps and skipped ranges, and only the first had a model.

## Fix

Every line is now a statement about a range of one chain, and one rule decides each sender's lowest disputed `seq` (`tally/rules.rs`). The tally does no I/O.
A node's stream always starts at the confirmed checkpoint, so nothing that only one node has said is kept outside the tally's bounds. The [exact rules](confirmations.md#exact-rules) list each case.

| Question | Rejected | Chosen |
|---|---|---|
| One honest gap, one record and a silent third node | A gap at once: the third is usually 10 ms behind. Waiting for good: one node down and one gap deadlock. A fixed timeout: any long replay exceeds it. Asking the third for that record: its answer says nothing about the order | 10 s, and then for as long as that node sends records that were signed before the dispute. Counters cannot tell a backlog from live traffic, and signed times can |
| Unsigned fields | Taking the `K`-th copy. Merging at once, which lets a liar make every link unverified | They are part of the vote. `seq` is always the signed one, because honest nodes renumber differently |
| Logs that differ by more than the window | Pausing both nodes, which deadlocks. Smaller votes, which only move the limit | A pause of 5 s, then only records that others have sent, and a new stream with a doubling delay |
| A node has moved on to a later incarnation | Counting that as the end of the earlier one. A liar could then add any entry to the checkpoint, and a `late` record was dropped | It unblocks the later incarnation, and the checkpoint advances only within what `K` nodes have reached in a chain |
| The start, with fewer than `2K - 1` answers | A warning. The lower start, which fails for two honest nodes with different retention | The same start, with gaps for the part that fewer than `K` have pruned |

## What the model found

`tally/model.rs` runs 1 to 3 confirmations, with liars, crashes, gaps, pruning, filters, restarts and a window of 3 records. It checks each decision, and that the honest nodes alone bring the checkpoint to the end.
It found no loss or wrong order in the new rules, but four faults of progress:

- A gap that `K` nodes had denied stayed, and with it the checkpoint: 127 of 5,000 seeds. Such a gap is now removed.
- The first fix printed a gap if `K` nodes had one. With four nodes, two of which had pruned, that was a false 410: 704 of 100,000 seeds.
- A node that was asked for a dropped copy counted as overdue at once, so a record became a gap.
- A node that had pruned that copy since, and had a full window, was awaited for good: 3 of 60,000 seeds.

60,000 seeds then passed, and CI runs 3,000. `tally/tests.rs` has the times, late records and carriers, and `end_to_end/confirmations.rs` the fields, 410, the start and restarts with real nodes.
The model replaces the earlier seeded test of the tally and the test of an honest gap; it covers their liars and their assertions.
The test that a lag or a backlog restarts the omission timeout went with that rule, which was K26. A node that is 10 s behind now gets the warning "omits the record, or is behind". The model checks that a timely honest node never does.

## What the fix broke

A tester of the fix found two regressions (model-labelled).

- Two honest nodes differed in `unverified_links`, and a liar that repeated an old record held that reply for good, because it counted as a node with a backlog. The wait for equal notes is now 2 s, and a repeat shows no backlog.
- An honest node that restarted was said to omit the records that were decided meanwhile, for which its new stream never asks. That warning now says that it was disconnected, so a reconnection still suppresses none.
- The same tester showed that a 503 with a `detail` of 90 MiB still took 1.2 GB. A problem document is now limited to 128 KiB, and a warning to 1 KiB.

**Cost.** Replaying 30,000 records of 1 KiB from three nodes took 5.74, 5.84 and 5.65 s, and with release 0.9.0 5.48, 5.88 and 5.49 s: release builds, alternately, on four cores of a busy machine.

## What is left

- If fewer than `K` honest nodes have a record, a liar can delay that sender by trickling old records that it has not sent yet. A warning names it. Nothing tells it from a slow honest node.
- While fewer than `K` honest nodes answer, a liar can turn a link into an unverified one after 2 s, and a record into an explicit gap after 10 s.
- A liar can still swap two records whose dependency passes only through records that the filter skips.
- A client whose clock is behind by more than the age of a backlog prints the gap after 10 s.
