# M55: Saved updates were lost, because their voters released the payloads

A tester of the search fixes found it (model-labelled). It came with 4c03e1c, the attempt to fix [M37](bug-M37-search-exceeds-size-limit.md). No release has it.

## How it showed

Of four nodes with a limit of 16 MiB, one was offline and two searched for pruned history. The sender got `saved` for three short updates with their votes, and lost its disk a second later.
After all members had returned, no node had the payloads, and the sender stayed `recovering`.

## Cause

A searching node whose backlog exceeded 3/8 of its limit released the payloads of decided messages, although its votes were the proof that it stored them. Nothing checked that any member but the sender held them.

## Fix

The release is removed. The other places that discard a payload take only undecided messages, or those under a key of a discarded roster branch.

## Test

`updates_that_searching_nodes_have_voted_for_survive_the_loss_of_the_senders_disk`, which failed without the fix.

On four real processes, the original case lost updates in two of three runs without the fix, and in none of four with it.

## Cost

M37 is open again: a search that waits for an offline member can fill the disk.
