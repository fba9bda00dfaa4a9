# M23: a holder that refuses one pruned message is not asked for another for 2 s

**Found by** the simulator's fault schedule 900099 at 720d581, and traced by a developer (model-labelled). **Fixed.**

## Symptom

After a long partition, a returning node got a message 1 s after the limit of 5 s. One member held it, and answered every request at once.

## Cause

A holder gets one trial pull at a time until it has served something, with a backoff of up to 2 s that is meant for silence. This holder was catching up itself, and discarded
messages between its answer and the pull. It refused three pulls, and each refusal cost the whole backoff.

## Fix

A refusal makes the next trial pull due, and lets the next pass ask that member for its holdings again. The 60 s that a holder has for serving do not restart.

The first version did so only if the member still claimed the refused slot. That changed nothing, probably because its next answer arrives before the refusal.

## Test

`holder_that_refuses_one_claim_is_asked_for_another_without_a_backoff`. With the fix, the seed's slowest delivery uses 2.3 s. It was not run on real processes.

## Cost

A member that claims and refuses gets a pull every 100 ms instead of every 2 s. The limit of four trial pulls per check remains, and the longest-waiting member goes first.
