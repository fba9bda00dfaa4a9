# M7: Fetched history was charged to present limits

Testers of the core and of the operator tools found it (model-labelled).

## How it showed

After a restore, a sender got 429 for 34 hours. After an enrolment, one restart blocked a sender for 133 s.

## Cause

Every new message was charged to its sender's quota, and every delivered incarnation to its rate, whatever its age.

## Fix

A message that an honest member has delivered when it arrives is charged to neither. The members that echoed it have charged it.

## Test

The three tests of `simulator/replayed_history.rs`.

## Cost

A node that is behind undercounts a sender's use. The limits still hold at the members that form the echo quorum.
