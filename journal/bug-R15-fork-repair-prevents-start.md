# R15: The roster that ended a fork prevented the start

A tester of the roster fixes found it (model-labelled). No release had it.

## How it showed

A node had delivered messages under a forked version that differed only in its budget. With the next version as `roster_file`, it exited and asked for an empty data directory.

## Cause

The fix of R6 took a version of the other branch that the node did not hold yet for one with another key.

## Fix

Each version is checked when it arrives.

## Test

`later_roster_file_of_another_branch_replaces_only_versions_that_agree_with_the_deliveries`.

## Cost

A contradicted key shows as `roster_fork` after the start, not as a refused start.
