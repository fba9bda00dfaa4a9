# Catch-up

A returning node must fetch its backlog in 5 s, or at 70% of its spare link speed (the link minus 1.75 times the live
payload rate). Unless stated otherwise, figures are simulated: 20 nodes, 4 of them silent, `wan`, one node killed at 2 s.
Recovery is the time from its restart until its client has every earlier message. Three values are seeds 1 to 3; a
single value is one run with seed 1. The relay code changed between "before" and "after" too.

| Case | Before | After | Limit |
|---|---|---|---|
| 60 s offline at 2,000/s (98,000 messages), 200 Mbit/s | 26.0 s | 27.2 s | met |
| The same on an uncapped link | 6.1 s | 3.7 s | 5 s |
| 60 s offline at 100/s, satellite, load continues | 162 s | 22.0, 18.8, 19.8 s | seed 1 misses by 8 ms |
| The same, load ends 3 s after the restart | | 14.6, 14.0, 16.1 s | met |
| 600 s offline at 1/s | 0.73 s | 0.47 s | 5 s |
| 15 s offline, 100 x 64 KiB/s, 64 MB retention | 9.1 s, 41 gaps | 3.8, 3.8, 4.0 s | 5 s |

On a satellite link, 2.8 s are four round trips (handshake, probe, frontier, first pull). In seed 1 the node is also a root,
and receives 45 duplicate messages/s. The simulator's `lan` profile took 8.2 s before these changes and was not run again:
its nodes assume a 200 Mbit/s uplink and serve accordingly. The serving limits are unchanged.

## The window

For 4 s offline at 100 nodes, a window that grew until timeouts, with hedging, collapsed into duplicates and took 7.3 s. A
window proportional to queue delay, counting late answers and without early hedging, takes 3.9 to 4.3 s.

That window needs a correct minimum round-trip time. On a satellite link the first request timed out, and its response
was timed against the repeated request. The minimum became far too low, the path's delay counted as queueing, and
the window stayed at 32, which is slower than the live traffic.

| Change, cumulative | Satellite |
|---|---|
| None | 162 s |
| Time only unambiguous responses; default to the node's shortest probe reply time | 24.4 s |
| Target queue delay of a third of the round trip, and the refusal handling below | 19.6 s |
| Shorten the timeouts of the last 64 pulls (18.5 to 15.7 s where the load ends) | 19.6, 20.0, 21.6 s |
| Target of half of the round trip | 20.1, 19.2, 20.2 s |
| One more round trip in bulk timeouts | 19.6, 19.2, 20.1 s |

On the uncapped link nearly everything had arrived after 4.5 s, and the last pulls took 1.5 s more. Retries went to the
nearest peers, which refused 30% of all requests, and the backoff doubled each time. Retries now go to the best of three
random voters, the backoff doubles every second attempt, and refusals shrink the window: 6.1 to 4.6 s, measured together.

## Retention

Undelivered messages are exempt from retention, so a backlog as large as the log displaced deliveries before a connected
client had read them. The lookahead is now at most an eighth of the byte limit. The node also chased the peers' floor: it
needed about 2 s to adopt a gap, by which time the next messages were pruned. It now probes only the first pruned message
and fetches above the floor meanwhile. Together: 9.1 to 4.7 s, and no gap over messages published after the return. The last
delivery was still 0.4 s late in one seed, until a far-behind root kept its pushes and left bulk mode earlier.

A reply lists at most 512 floors. With more pruned incarnations, pulls for the unlisted ones filled the window, the listed
ones were never probed, and no gap was adopted. Probes now bypass the window.

## A returning sender

A satellite node injected its whole outbox at once. Most copies expired in the transport, and the chain stalled for over 15 s.
Retrying the blocking message ended the stall, but the slowest message took 60, 89 and 27 s. A node that relays nothing now
admits its own messages only while its uplink queue is under 300 ms: 14, 19 and 17 s. In the same step it dropped its second
parent, with no clear effect on recovery (-0.4 to +0.6 s). A build that also paced relays raised a returning hub's p99 from 22
to 42 s, so they are not paced.
