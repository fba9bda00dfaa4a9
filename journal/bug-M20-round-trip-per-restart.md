# M20: Catch-up took a round trip per restart of a sender

A tester of the catch-up fixes found it (model-labelled).

## How it showed

A sender restarted before each of 30 short updates while another node was offline. With a round trip of 200 ms, that node needed 6.5 s for them, as with 0.2.0,
and 0.9 s without the restarts.

## Cause

Peers announce only tips, so the node learned each earlier chain from the `prev` of the next. A roster version opens a chain too.

## Fix

When a `prev` or a floor names a chain of which the node has nothing, it asks its committee for that sender's chains since its own last delivery. An answer is a delivery report
with an explicit id for each of the oldest 256 chains, shared among the senders asked about. It counts like any other report, so the usual thresholds apply.
It makes no claim, because claims in undelivered chains are limited and a dropped one would delay the recovery. Following `prev` continues meanwhile, and replaces a retry.

## What was tried

Peers kept their closed chains in their merged frames, which needs no new packet. In the simulator, a satellite node then fetched 15 chains in 2.5 s instead of 12.3 s.
It was not kept: every start would download all chains of the federation's history from each of up to 128 members, even if it had missed nothing.

## Test

`catch_up_takes_no_round_trip_per_restart_of_a_sender`, which was an expected failure before.

## Cost

Wire version 5. An answer takes up to 12 kB from each of up to 128 members, at most every 400 ms. That adds at most 640 chains per second, so with thousands of senders that have each
opened many chains, most are still found through `prev`, in parallel.
