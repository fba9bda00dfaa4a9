# M35: during read errors, pruning forgot copies and the publisher took its messages for lost

**Found by** the developer of the fix of M33 (model-labelled), by reading. Shown with the store's tests, not on real processes.

**Symptom.** A segment that was pruned during read errors left no digests, so a later copy of one of its updates would be a record. The engine's read of a pending or stranded message returned "not found", which fails the update or leaves it unsigned.

**Cause.** `load_messages` has one result for damaged and for unreadable messages.

**Fix.** These readers, and start-up, check after a failed read whether the first or last sector of the file is readable. If neither is, the error is that of M33. Otherwise they read once more.

**Rejected**, by reasoning. Waiting for every unreadable sector lets one bad sector stop retention or the engine for good.

**Tests.** `pruning_waits_until_it_can_read_what_identifies_a_copy`, `reads_of_the_engine_wait_for_the_end_of_an_outage_or_a_shutdown`.

## One failing sector

These readers still took a sector for lost if it failed repeatedly while the ends of its file were readable. That broke two promises, even if the sector recovered.
A pending update that becomes `failed` for this reason keeps the outbox promise.

**A sender skipped a stranded saved update.** It now signs nothing again while that update is unreadable, or corrupt and being fetched, and repeats the check after 10 s.
It reads each such update once, since a second read could fail. The test is `sender_waits_for_a_stranded_update_whose_sector_is_unreadable`.
If the sector stays bad and no peer has the update, the sender's later updates wait until the operator replaces it with zeros, or the update is pruned.

**Pruning forgot the update, so a later copy was a record.** The delivery record is stored twice, and has the key, the payload size and the timestamp in milliseconds. Pruning now remembers
those in place of the digest. A message that is signed again keeps all three. The cost is one scan of the segment's metadata, on the disk thread.
The tests are `pruning_remembers_an_update_whose_sector_is_unreadable` and `copy_of_an_update_that_was_pruned_while_unreadable_is_an_alias`.

**A client's retry after the sender's disk loss** has a new timestamp, and was still a record. The remembered id proves the content: it hashes the content, the slot, the `prev` and the timestamp.
The node rebuilds that header from the retry, with the remembered predecessor and each microsecond of the remembered millisecond, and compares the ids. Other content cannot match.
That takes up to 2,000 hashes of a header, only for a message with the key and the size of such an entry. It was not run on real processes.
`retry_of_an_update_that_was_pruned_while_unreadable_is_an_alias` failed before, and `id_of_an_update_that_was_pruned_while_unreadable_identifies_only_its_retry` checks each kind of `prev` and other content.

**Open.** The header cannot be rebuilt if the age limit has changed, from which the entry's timestamp is derived, if the node has forgotten the `prev`, or if the retry cites another copy of a link.
Any copy is a record if the whole segment is unreadable. No fix is possible there, because the node then has nothing about the content, and its peers may have pruned it. The tests are `known_issue_m35_*`. These options were rejected by reasoning:

| Option | Why not |
|---|---|
| Match the key and the size alone | It would hide another update of that size, which is worse than a repetition. |
| Postpone the pruning | One bad sector then fills the disk, as the regression below shows. |
| Keep the file, and hold the sender back when the key returns | If the sector stays bad, no peer can repair a pruned message, so the sender is blocked at this node. |
| Store the digest in every delivery record | It would fix the retry for new segments, for about 50 bytes and a hash per delivery. A reply's digest also needs the originals of its links. Not built. |

## A regression: one unreadable segment stopped all pruning

Two testers of this fix (model-labelled) made one old segment unreadable for good. The node pruned nothing more, grew to four times its limit and reported no problem.
An outage now needs the newest other segment to be unreadable too, so a single bad file counts as lost, like a bad sector: `one_unreadable_segment_does_not_stop_pruning`.

## Closed

An update has one id, and a chain's recorded end is in every checkpoint, so pruning needs no header. See [log format 6](log-format-6.md). The expected failures went with the mechanism.
