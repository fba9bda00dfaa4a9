# M35: during read errors, pruning forgot copies and the publisher took its messages for lost

**Found by** the developer of the fix of M33 (model-labelled), by reading. Shown with the store's tests, not on real processes.

**Symptom.** A segment that was pruned during read errors left no digests, so a later copy of one of its updates would be a record. The engine's read of a pending or stranded message returned "not found", which fails the update or leaves it unsigned.

**Cause.** `load_messages` has one result for damaged and for unreadable messages.

**Fix.** These readers, and start-up, check after a failed read whether the first or last sector of the file is readable. If neither is, the error is that of M33. Otherwise they read once more.

**Rejected**, by reasoning. Waiting for every unreadable sector lets one bad sector stop retention or the engine for good.

**Tests.** `pruning_waits_until_it_can_read_what_identifies_a_copy`, `reads_of_the_engine_wait_for_the_end_of_an_outage_or_a_shutdown`.

**Open.** These readers still take a sector for lost if it fails repeatedly while the ends of its file are readable. That breaks two promises, even if the sector recovers:

- No duplicates: pruning does not remember the update, so a later copy is a record. `known_issue_m35_pruning_forgets_an_update_whose_sector_is_unreadable` shows the missing entry.
- Totality and order: a sender does not sign a stranded saved update again, and its next update arrives without it. See `known_issue_m35_sender_skips_a_stranded_update_whose_sector_is_unreadable`.

A pending update that becomes `failed` for this reason keeps the outbox promise.

## A regression: one unreadable segment stopped all pruning

Two testers of this fix (model-labelled) made one old segment unreadable for good. The node pruned nothing more, grew to four times its limit and reported no problem.
An outage now needs the newest other segment to be unreadable too, so a single bad file counts as lost, like a bad sector: `one_unreadable_segment_does_not_stop_pruning`.
