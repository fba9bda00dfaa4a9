# X7: a reduced pacing rate outlasts the slow uplink

Fault schedule 7700293 showed it at ba585d97, and a developer traced it (model-labelled). It is fixed in part.

## How it showed

23 of 31 nodes had an uplink of 28.5 kB/s until 11.3 s. Node 15 then lacked a quorum until 17.0 s, and missed totality by 0.25 s.

## Cause

Node 15 [measured its uplink](uplink-rate.md) at 2.5 s, and paced itself to 27 kB/s. Its next two trains got no complete response, and timed out at 6.7 and 12.3 s.
Each timeout doubled the interval as if it had confirmed the rate, so the next measurement ended only at 16.9 s.

Until then the node sent 27 kB/s on a fast link. The others had resumed the full load, so 460 kB waited in its queues, and its probes went unanswered. It had its quorum 60 ms after that measurement.
The other slow nodes had restarted, which discards the rate and the interval.

The first guess, that sessions or frame streams back off after the restart loops of their peers, was wrong. `pacing_rate` in the status log shows the cause.

## Fix

A train that times out resets the interval to 1 s. The schedule then has totality within 2.7 s instead of 5.9.

## Test

`unanswered_trains_do_not_postpone_the_end_of_a_reduced_rate`. Without the fix, the rate stays reduced for up to 19 s.

## Cost

While its trains time out, a node sends one about every 4 s instead of every 19 s. By calculation, that is 6% of a full slow uplink.

## Still open

A rate that every train has confirmed for 15 s is measured again only every 16 s. If the uplink then recovers, the rate stays for up to 16.7 s: `known_issue_x7_confirmed_rate_outlasts_the_slow_uplink`.

Neither remedy was built. By calculation, an interval of at most 2 s would take 11% of every uplink that is slow and full for good.
A short train that only checks for a much higher rate would cost less, but its spread is near the jitter of a path.
