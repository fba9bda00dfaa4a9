# N5: The remedy for a full disk freed nothing

A tester of the storage layer found it (model-labelled).

## How it showed

A catch-up filled the disk. With a lower `max_size_mib`, every start pruned all records and then exited for lack of space.

## Cause

The reserve grew only after a sync, and its failure was ignored. The log so held more undelivered messages than the reserve could take, and they must be copied before their file is deleted.

## Fix

The reserve grows before a sync that adds undelivered messages, and that sync fails if it cannot.

## Test

`lower_limit_frees_a_disk_that_a_burst_of_undelivered_messages_has_filled`.

## Cost

A disk counts as full earlier, by at most the reserve's growth. A disk that an earlier release has filled in this way still needs more space.
