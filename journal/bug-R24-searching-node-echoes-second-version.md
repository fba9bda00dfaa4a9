# R24: A wiped node echoed a second version while it searched for pruned history

A developer (model-labelled) found it by reading, while extending the votes of a searching node.

## How it showed

In the simulator, a node echoed version A of a slot together with one other member, and lost its disk. While it waited for silent members in a search,
it echoed version B. That is [R4](bug-R4-recovered-node-echoes-second-version.md) again, in any federation that is older than its retention.

## Cause

The fix of [M4](bug-M4-search-stops-quorum.md) let the node vote before phase 3 of its recovery, in which it fetches the versions that single members vote for.

## Fix

It fetches those before its first vote, and again at the end of the recovery. In a chain that waits for pruned history, it fetches from the last delivery on, since it echoes nothing earlier.

## Test

`node_that_votes_during_a_search_for_pruned_history_echoes_no_second_version`, which failed without the fix.

## Cost

A searching node votes up to 1.5 s and two round trips later.
