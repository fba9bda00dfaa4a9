# M17: A wiped node left `recovering` with an empty log

A tester of recorded histories found it (model-labelled).

## How it showed

A wiped node with a round trip of 830 ms was paused for 2 s while it searched for pruned history. It became `ready` with no record, and accepted other content under
the idempotency key of its own saved update.

## Cause

Recovery drops a target that a quorum neither confirms nor reports as pruned. Answers counted toward the quorum at once, but toward "pruned" only at the next stall check,
up to 100 ms later. The final sync of the recovery also stayed valid when a target became pending again.

## Fix

An answer counts toward both at once, and a pending target withdraws the final sync.

## Test

`pruned_head_is_not_unconfirmed_before_its_search_starts`.

## Cost

None.
