# M38: a sender that alone counts an echo quorum for a needless copy stays blocked

**Found by** the simulator's fault schedule 950237 at c514bdb, and traced by a developer (model-labelled). **Fixed.**

## Symptom

A connected honest sender had 71 pending updates, and none was delivered in the remaining 80 s of the run.

## Cause

The sender returned to a new roster and signed its updates again. The first originals were then delivered after all. By reading, members that had pruned the `prev` of the first copy could not echo it.
A sender drops such a copy after 10 s and continues from the saved original, but it did so only without an echo quorum. It had counted 12 echoes of 16, and only 2 members became ready.

## Fix

The sender drops a copy of a saved update after 10 s without its delivery, whatever it has counted. `is_prev_usable` already has that timeout for a message with an echo quorum.

## Test

`stalled_copy_of_a_saved_update_is_dropped_although_its_sender_has_counted_an_echo_quorum` fails without the fix. It was not run on real processes.

## Cost

If such a copy only lacks voters for 10 s, its successors are signed once more, and may become aliases.
