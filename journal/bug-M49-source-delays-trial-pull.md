# M49: A member without the missing message delayed the pull from its holder

Fault schedule 1101427 showed it at a069a57, together with [M48](bug-M48-restart-loop-delays-handshake.md), and a developer traced it (model-labelled).

## How it showed

A search knew the holders of its one missing message after 50 ms, and asked the first of them 0.5 s later.

## Cause

Trial pulls wait for 0.5 s in a search that has a holder which has served before, because ordinary pulls go to that one. The condition accepted any such member that claimed
a part of the range, even if it claimed no missing slot. No ordinary pull was then sent either.

## Fix

Only members that claim a missing slot count.

## Test

`source_that_claims_no_missing_slot_does_not_delay_the_trial_of_another_holder`.

## Cost

None.
