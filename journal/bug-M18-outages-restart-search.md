# M18: Short outages kept a node recovering without end

A tester of recorded histories found it (model-labelled).

## How it showed

A node whose link failed for 5 s in every 50 s was still `recovering` after 195 s.

## Cause

Each outage restarted the 60 s of the search for pruned history.

## Fix

The search keeps its answers, and an outage only suspends its timeouts.

## Test

`outages_of_the_searching_node_suspend_its_timeout_without_restarting_it`.

## Cost

None.
