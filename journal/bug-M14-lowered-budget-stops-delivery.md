# M14: A lowered budget stopped an idle network

A tester of the operator tools found it (model-labelled).

## How it showed

After the byte budget fell from 2^40 to the default, a publish took 46 s.

## Cause

A message costs at least the byte rate divided by the message rate. Buckets kept their levels in the old unit, and drained at the new rate.

## Fix

A change of the budget clears the costs in the relay and in the responder.

## Test

`costs_under_a_larger_budget_do_not_count_against_a_smaller_one`.

## Cost

Relays drop their queues at that change. Senders sign their pending messages again for the new roster in any case.
