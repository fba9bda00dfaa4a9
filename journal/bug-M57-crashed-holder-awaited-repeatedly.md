# M57: A holder that crashed during a catch-up was awaited many times

A tester of the search fixes found it (model-labelled). It came with 4c03e1c, the fix of causes 3 and 4 of [M36](bug-M36-corrupt-holder-blocks-search.md). No release has it.

## How it showed

A node with a limit of 8 MiB fetched 30 MB of pruned history, in about ten incarnations, from its only holder, which was killed after 30 deliveries.
The node advanced by a few records every 60 s, and was still `recovering` after 200 s. Release 0.4.0 was ready after 62 to 67 s.

## Cause

A gap ended before any deferred payload that a member had once claimed. When that payload had room and became missing, every holder that had ever served got the whole timeout again.
Neither rule checked that the holder still answered anything.

## Fix

A member that has answered neither a search nor a pull for 60 s has failed for all its claims, missing or deferred.

Silence to searches alone is not enough: a serving holder is not asked again, so one lost request would make it look silent.
Undoing the two rules was rejected, because intact updates between unreadable records would become gaps again.

## Test

`holder_that_crashes_during_a_catch_up_is_awaited_for_one_gap_timeout`, which failed without the fix.

On real processes, in one run each, the node is now ready 63 s after the crash. Without the fix it was still `recovering` after 130 s.

## Cost

None. A holder that answers searches but serves nothing more still gets 60 s for each part of a backlog that exceeds a quarter of the size limit, as recorded under M36.
