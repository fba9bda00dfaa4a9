# N11: Repairs at the start raised no alert

A tester of the operator's tools found it (model-labelled).

## How it showed

A node repaired a zeroed sector at its start, but `storage_repairs_total` stayed 0.

## Cause

Only the scrub counted its repairs.

## Fix

The counter starts at the number of repairs outside the last sync, which may merely be torn.

## Test

`repair_at_the_start_is_counted`.

## Cost

None.
