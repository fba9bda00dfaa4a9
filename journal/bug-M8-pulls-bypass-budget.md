# M8: Pulls bypassed the budget

A tester of the core found it (model-labelled).

## How it showed

Two to four busy senders got 3.3 to 5.5 times a budget of 1 MB/s delivered.

## Cause

Only relays were paced. Holes and voted slots were pulled without a limit, from the sender and the first holders.

## Fix

One bucket counts every new message that is not history. An uncommitted message is pulled only while it has room, which is open to a sender in proportion to its unused quota.
A sender within its credit always passes, so no pull waits forever. Committed messages are charged and never delayed.

## Test

`pulls_do_not_carry_a_flood_beyond_the_budget`, which measures 1.9 times the budget without the fix.

## Cost

While the budget is exhausted, a heavy sender's lost messages are repaired later. The bucket allows a burst of 3 s of the budget.
