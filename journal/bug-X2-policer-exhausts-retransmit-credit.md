# X2: Behind a policer, a session stalls at 16 kB/s

**Status: open.** No fix was attempted. A tester of release 0.9.0 found it (model-labelled).

## How it showed

A node's downlink had a policer of 4 Mbit/s. A catch-up of 35 s could take over 120 s, and a session stayed slow for up to 12 s after the policer was removed. A queue of the same rate passes.

## Cause

Only new bytes earn credit for retransmissions, and lost fragments are sent before new ones. A session that has lost more than its credit therefore repairs all of that at `CREDIT_BYTES_PER_SECOND` (`take_lost_fragment`), whatever the path carries by then. With that rate raised a hundredfold as an experiment, the test below met its limit. But the credit bounds what a peer's false reports can cost, so a fix must keep that bound.

It needs a short path. In the transport's simulated network, a burst that the policer carries in 4.8 s took about 5 s with a one-way delay of 5 or 20 ms, and up to 62 s with 1 ms. The existing test of a policer has 20 ms.

## Test

`known_issue_x2_*` allows each of six bursts twice the time of the policer's rate. Its control has the longer path.
