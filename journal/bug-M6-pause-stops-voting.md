# M6: A node stopped voting for over an hour after a pause

A tester of the core found it (model-labelled).

## How it showed

After a pause of 40 s, a node without a backlog stayed `following`.

## Cause

Frames carry a 16-bit time. One that had waited for over 32.8 s looked faster than all others and became the baseline, so every later frame looked late.

## Fix

A frame that follows a probe's reply cannot be older than that probe. A longer delay resets the path's baseline. A wider time would not cover [stopped clocks](bug-M16-suspend-stops-voting.md).

## Test

`node_votes_again_after_a_pause_that_wraps_the_time_in_a_frame`.

## Cost

None.
