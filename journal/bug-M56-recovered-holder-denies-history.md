# M56: A holder denied records after its read errors had ended

A tester of the search fixes found it (model-labelled). It came with 9deced0, the attempt to fix cause 5 of [M36](bug-M36-corrupt-holder-blocks-search.md). No release has it.

## How it showed

The only holder of 20 pruned updates had read errors for 70 s. A returning node searched for 90 s, because one member was offline and the node restarted once.
21 s after the errors had ended, it recorded a gap for all 20, although the holder served them to its clients.

## Cause

After 60 s of failed reads, the holder omitted a slot from its answers for another 60 s. Only a successful pull ended that earlier, and no node pulls a slot that is not claimed.
The searching node also never asks a member again that has answered that it holds nothing.

## Fix

That change is undone: a holder always claims an unreadable record, so the searching node keeps pulling it until its own timeout.
Reading the record again at each search would not have been enough, because no further search reaches a holder that has denied everything.

## Test

`holder_serves_the_history_once_its_read_errors_end_after_the_gap_timeout`, which failed without the fix.

On real processes, in one run, the returning node now has all updates 2 s after the errors end.

## Cost

Cause 5 of M36 is open again: an unreadable record is awaited for as long as its holder serves other pruned history.
