# K23: On a slow link, pulls duplicated the pushes that were still arriving

It is the last case of [M5](bug-M5-slow-link-collapse.md#mixed-sizes), whose tester found it (model-labelled).

## Cause

Updates take 55% of a link of 1 Mbit/s, and votes and headers most of the rest. A map's push that has lost a datagram is completed a second after its votes, so the node pulled the map.
That copy, and its hedges, made further pushes late, and each of those was pulled too. The senders' transports cannot withdraw a push, so the link stayed full of copies.

## Fix

A pull waits while the transport has a partial push from the slot's sender. A hostile sender need never complete one, so the wait is at most six queueing delays of the node's own link, and 2.5 s.
That delay is the decayed maximum of the frames' transit delay, and at least the time of one maximal message at the uplink's rate: 3 ms at 200 Mbit/s. A sender with a backlog gets no wait.

## What was tried

Simulated. A seed passes if the node has all 600 updates 5 s after the last. The rows are independent, and the uplink has its default setting unless stated.

| Change | Passing seeds |
|---|---|
| None | 0 of 4 |
| No push to a follower that has paused its shards | 0 of 4, with under half of the copies |
| A hedge waits four transit delays longer | 0 of 4 |
| Every first pull waits two transit delays | 0 of 4 |
| All three, with two or six delays | 0 of 4 |
| A wait of 3 s for a partial push | 11 of 12. Not kept: it lets any sender delay its updates, and the replies to them, by 3 s on fast links |
| A wait of six transit delays for a partial push | 6 of 8 |
| **And at least six maximal messages at the uplink's rate**, with `uplink_mbit` set | 8 of 8 |
| The same with the default setting, from a start on that link | 6 of 8 |

## What remains

With the default setting, a node that has seen no queue and sent too little to measure its uplink pulls its first map at once. That starts the same collapse in about a quarter of the seeds, and its mean lag is then 150 to 220 updates instead of 40 to 150.
A fix needs pushes and responses that the transport can withdraw.

## Tests

`maps_among_small_updates_fit_a_slow_link`, and `wait_for_a_push_that_never_completes_follows_the_link_delay_up_to_its_limit`. The open case is `known_issue_m5_maps_among_small_updates_leave_an_unmeasured_link_behind`.

## Cost

Together with [K39](bug-K39-relay-ignores-measured-uplink.md), at 50 simulated nodes and 2,000 updates/s for 4 s with seed 801: the p99 went from 592 to 589 ms under `mixed`, and stayed at 664 ms under `flood`.
With five satellite nodes and 200 updates/s under `mixed`, their p99 is equal in five of the seeds 801 to 807, 8% higher in one and 2% lower in one. Seed 806 violates totality there with and without the changes.
