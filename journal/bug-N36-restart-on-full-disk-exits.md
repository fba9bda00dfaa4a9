# N36: A restart on a full disk exited instead of serving reads

A tester of the storage layer saw it once, with exhausted inodes (model-labelled).

## How it showed

On a tmpfs with up to two free inodes, the node failed under load and served reads. In 8 of 14 such failures, each restart then exited with "No space left on device". A lack of bytes did the same.

## Cause

Closing a segment created the next one before it wrote the indexes. If the disk filled in between, the start had to write the missing table or run.

## Fix

The indexes come first. Until the next checkpoint is durable, a start removes them as files that the log does not name. The same 14 failures now give no exit.

Serving reads without the missing index was rejected: lookups by id search only the runs, and would miss retained records.

## Test

`restart_serves_reads_at_whichever_write_the_disk_has_filled`, which failed without the fix.

## Cost

None.

## Open

A start still needs space, and otherwise exits with the write error, if it must migrate the log, or rebuild an index that was deleted or lost with the power.
The docs said without that condition that such a directory opens and that a full disk serves reads. No fix was attempted.
`known_issue_n36_start_that_migrates_the_log_fails_on_a_full_disk` and `known_issue_n36_start_that_rebuilds_an_index_fails_on_a_full_disk` show it.

A start with a lowered limit writes too, but first releases `space.reserve`. In 80 starts with a new limit on an in-memory disk without a free byte, none failed, so that case has no test. Exhausted inodes were not tried.

## Closed

Such a start now continues as after a failed write. A segment without a run gets an empty one, which makes a lookup scan it as it does for a damaged run; the objection above had overlooked that path.
Tests: `start_that_must_migrate_the_log_serves_reads_on_a_full_disk` and `start_that_must_rebuild_an_index_serves_reads_on_a_full_disk`.
