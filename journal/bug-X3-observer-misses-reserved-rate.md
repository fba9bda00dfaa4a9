# X3: Among 2,000 observers, one could not use its reserved rate

A tester of release 0.9.0 found it (model-labelled).

## How it showed

An observer with a reserved rate of 1,000,000 bytes/s published 400 updates of 1,000 bytes per second on an idle network. With 2,000 offline observers in the roster, the p99 latency was 17 s.

## Cause

Any number of observers may be hostile, so they divided `OBSERVERS_WINDOW` equally, whatever their reserved rates. Each of 2,001 got 38 messages, and a sender keeps at most half of its window unstable. That is 19 updates per round of delivery and stability query.

## Fix

An observer gets the larger of its equal part and its reserved share of the budget, up to the window of a voter. The shares sum to at most one.

Voters of release 0.9.0 still grant the equal part, and an `Accept` needs room at a quorum for all that is undelivered. A sender therefore uses the larger window only while the frames of a quorum show a later release. After a disk loss it reads back as far as the larger window, which its earlier process may have used.

Dividing by the shares alone was rejected by reasoning: it would shrink the windows of other observers below what they have in flight at an upgrade.

## Cost

Calculated: at most 16 MB more for hostile observers, if the roster reserves the whole budget for them. During an upgrade, liars can complete the quorum of later releases. An observer that restarts then has an `Accept` that the older voters refuse until enough of its updates are delivered.

## Test

`observer_among_2000_can_use_its_reserved_rate`. Without the fix, a voter lacks about 1,500 of the 2,000 updates 5 s after the last request. No test covers the smaller window among voters of 0.9.0.
