# M36: A holder's corrupt or unreadable records stalled a search, and intact updates became a gap

**Cause 5 is fixed** too; see [gap-deadline](gap-deadline.md). The test is `unreadable_segment_becomes_a_gap_although_its_holder_could_serve_later_history_without_end`. The rest of this entry describes release 0.6.0.

A tester of catch-up found it (model-labelled). Release 0.3.0 has it too, and 0.4.0 fixed only cause 1.

## How it showed

One of four nodes retained 300 updates that the others had pruned. With one flipped byte there, a returning node was `recovering` for 61 s. With three, it then
got 150 of 301 updates, while the holder's clients read 298. With a backlog above a quarter of the returning node's size limit, the stall grew with the backlog:
117 s for 300 updates of 60 kB at 8 MiB, and over 280 s for 1,000.

## Causes and fixes

| | Cause | Fix |
|---|---|---|
| 1 | The holder refused the pulls of corrupt records, but its answers to the search still claimed them, so the node waited 60 s for it. | It omits such a slot from its answers, until its repair or for 60 s. |
| 2 | The 60 s for which fetched runs wait for reports ran during any other wait, although only the run at the head is queried. One gap then covered all runs between the bad records. | A gap ends before a run that enough holders may report. That run's timeout starts when it reaches the head. A holder that has been silent for 60 s is not awaited. |
| 3 | With a small limit, later messages are held as headers and counted as missing. Trial pulls fetched two per second, and each restarted the holder's 60 s. | Payloads without room are *deferred*: they get no trial pull, and a gap ends before them if any member claims them. |
| 4 | By reading: a holder that had failed for one record counted as failed for slots that it had never been asked for. | A holder that has ever served gets the whole timeout again when a search gains missing slots. Repeated trial pulls choose among all missing runs, not only the last. |
| 5 | Found with the test of M37: each later message that the holder served restarted its timeout for an unreadable one, which under load may never end. | **Open.** See below. |

## What stays open

Cause 5 costs time, not data: the chain and its dependents wait until the holder can read the record, prunes it, or has served no pruned message for 60 s.

In 9deced0 the holder omitted a slot whose reads had failed for 60 s, and the searching node asked even serving holders again once its head was that old.
That passed the test, but the denial outlasted the read errors and caused gaps ([M56](bug-M56-recovered-holder-denies-history.md)), so it was undone.
A complete fix needs an answer that means "held, but unreadable now", after which the searching node keeps pulling the slot until it records the gap. That changes the wire format, and was not built for lack of time.

The test is `known_issue_m36_unreadable_segment_is_awaited_while_its_holder_serves_later_history`.

## What was rejected

- Adding corrupt slots to `list_dropped_indexes`: the holder would stop retrying their repair.
- A timeout per slot at the searching node, for cause 5. It cannot tell an unreadable record from one that waits at a slow holder, and would bring back M1.
- A new timeout per search for holders that have never served. A liar would then cost 60 s for every rise of the floor.

A first version also deferred slots of which only the decided id was known. Their headers decide all earlier messages, so a node with a full backlog and one holder then stalled.
An experiment for M19 showed that before it was released.

## Tests

Each failed without its fix.

- `only_the_corrupt_records_of_a_holder_become_gaps_and_without_a_timeout`: cause 1.
- `intact_records_between_corrupt_ones_are_delivered_if_a_member_is_offline`: cause 2; 298 instead of 150 of 301 updates.
- `intact_records_between_unreadable_ones_are_delivered`: causes 2 to 4, with 1 GiB and with 8 MiB.

`full_backlog_fetches_the_header_of_a_decided_id` covers the stall of the first version.

On real processes, in one run each, the node is ready after 2 s with 298 of 301 updates, and after 8 s with 1,000 large updates at 8 MiB.

## Cost

- Hostile holders that answer searches but withhold their reports can cost 60 s per run of an honest holder, in that chain and its dependents.
- With a backlog above a quarter of the size limit, each unreadable record can cost its own 60 s.
- One map entry per corrupt record that a peer has pulled in the last 60 s.
