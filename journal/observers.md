# Observers

## Problem

In a trial with five fixed nodes and two crews on 2 Mbit/s links, stopping one fixed node made the crews part of every quorum. The hub stalled, and refused 35,717 of 80,000 updates.
A crew also needed a roster address, which it does not have behind a NAT.

## Decision

A member has a role. Everything that counts is over the voters, so the bounds need no new argument, and a change of role is an addition or a removal. An observer is a follower that never returns to voting.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Payloads | It pulls them once they are reported. The responder's limits already bound that traffic, and an offline observer costs nothing. | One-way shards from 32 partners would save a round trip and spread the load, but need subscriptions, and cost a relay as much per observer as per partner. |
| Reports | A stream of its own, copied from the voters' stream of reports at a bounded rate | In the voters' stream, each subscriber lengthens the vote interval. Skipping frames there causes a request per gap. Polling costs 500 requests per second per observer, even when idle. |
| Contention | All observers together weigh as much as a fifth of the voters | With strict priority for voters, hostile voters that flood pulls would starve every observer. With equal weights, 1,000 observers leave 5 voters 0.5% of each resource. |
| A new voter | It recovers again | An observer's recovery reads no votes, so it does not find a forgotten echo. |

## Measurements

Simulated on `wan`, with updates of 1 KiB from 15 voters for 3 to 5 s, seed 1, one run each. Times are the p50 and p99 in ms. The voters' are those of four of them, read every 50 ms.
Egress is that of the busiest honest node, over the payload.

| Voters | Observers | Updates/s | At voters | At the last node | Egress |
|---|---|---|---|---|---|
| 20 | 0 | 200 | 340, 395 | 335, 370 | 2.1 |
| 20 | 60 | 200 | 335, 385 | 539, 826 | 11.4 |
| 50 | 0 | 2,000 | 417, 464 | 410, 436 | 2.8 |
| 50 | 10 | 2,000 | 412, 459 | 530, 1,009 | 4.3 |
| 20 | 0 | 2,000 | 384, 440 | 379, 413 | 2.2 |
| 20 | 40 | 2,000 | 405, 463 | 680, 925 | 9.1 |
| 20, of which 4 run `flood` | 2 | 200 | 450, 570 | 586, 1,018 | 2.0 |
| 20 | 2, and 20 that run `flood` | 200 | 345, 420 | 782, 1,131 | 3.0 |
| 20 | 2, and 20 that run `flood-hub` | 200 | 350, 580 | 1,117, 1,843 | 2.9 |

Two observers per voter at peak cost the voters 5%. Observers prefer the fastest voter, so their load is uneven. CPU time was not measured, nor any roster above 111 members.

## Spreading the pulls

An observer that rotates among its best-ranked voters was tried for K43, and not kept. 20 voters, of which 4 are silent, and 40 observers; seeds 1 and 2. An even load would be an egress of about 4.7.

| Rotation among | Updates/s | Egress | p50 at the last node | p99 |
|---|---|---|---|---|
| None | 200 | 11.2, 18.1 | 560, 521 | 881, 1,054 |
| The faster half | 200 | 7.7, 7.1 | 645, 584 | 1,036, 1,008 |
| None | 2,000 | 8.1, 10.5 | 859, 750 | 1,115, 1,270 |
| The faster half | 2,000 | 7.4, 6.7 | 904, 835 | 1,259, 1,195 |
| Four fifths | 2,000 | 6.7, 6.6 | 916, 883 | 1,412, 1,574 |

The load is most uneven where it is small. A loaded voter responds later and so loses its rank, which already spreads the pulls at peak.

## What was wrong at first

A model-labelled review found the first four by reading. The last appeared in one of 639 fault schedules to which observers were added, each sharing the faults and the updates of a voter.

| Defect | Fix |
|---|---|
| An observer's disk read started only below a total that four hostile voters could exceed | Reads are counted by role |
| A request got the feed's last copy, which can be older than what the observer's previous process had delivered | It waits for the next copy |
| Each observer had a voter's credit in the fair queue, so 500 hostile ones passed a voter's large update | The credit follows the weight |
| A window that shrinks with a change of role could be smaller than the originals of an `Accept` | Those get the window of their own roster version |
| A sender stored those originals only when it sent the `Accept` to itself. A restarted observer therefore served none, and never published again. | It stores them for any recipient |

## Exact rules

- An observer's weight is `min(1, ceil(voters / 5) / observers)`. It scales its derived reserved rate, its credit, its reserved allowance and its turn among pulls.
- Observers have their own pool of allowances and their own limit of disk reads, each a fifth of the voters'. They divide an eighth of the echo windows of a hostile fifth: 76,800 messages and 1.25 GiB.
- The feed takes at most 5% of the uplink and 1.25 MB/s, counting 400 bytes per packet. By calculation, 2,000 observers that all subscribe to one voter at full size and peak get a frame every 16 s.
- An observer recovers from the reports of a quorum of its sample, and then keeps only its committee. It probes each committee member at least every 15 s.
- It gets no fence requests, and so cannot see that a voter has restarted. Instead it repeats its `Prepare` to one voter per second, which restores a lost promise within 50 minutes at 3,000 voters.
- It offers its units to the roots like any sender, and accounts for them in its own queue as for a push, because no shard returns to it.
