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

None. A start still needs space, and otherwise exits with the write error, if it must migrate the log, apply a lowered limit, or rebuild an index that was deleted or lost with the power.
