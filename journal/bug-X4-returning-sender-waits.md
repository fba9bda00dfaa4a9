# X4 and K24: a returning sender's updates wait

**Found by** the benchmark: at 512 simulated nodes, `mixed` with a crash had a p99 of 7 s from the crashed senders' updates, and violated totality. On 50 nodes it was 2.5 to 5 s in some runs.

## Causes

**1. A restarted node could not sign until it had caught up.** At 512 nodes, the two slowest senders had signed nothing 10 s after their restart. Signing needed phase 1 of the recovery, which needs the vote streams of a quorum, and a follower subscribes to none.
The tests missed it because an idle network lets a restarted node vote at once. Signing needs only delivery reports, as at an observer. A node with a backlog and an update to send now requests those from its whole sample. Voting still waits for the votes.

A first version did so without an update too. Its fence then slowed the catch-up on 0.5 Mbit/s, and `first_pulls_do_not_overload_a_link_far_below_its_configured_speed` failed. That effect was not traced further.

**2. Its backlog counted as borrowing.** The rank includes what is queued, so a hub with 8 s of its traffic got little more than its reserved rate under floods. A reserved rate that was unused for up to 10 s now limits the rank to 0.75.
Plain credit for idle time was rejected without a run: every flood starts after an idle time, and would precede the honest senders.

**3. Shards filled its downlink before it knew its backlog.** It now pauses them from its start.

## Results

`simulate --nodes 50 --full-quorums --rate 2000 --network wan --byzantine 0.2 --behavior mixed --faults crash --fault-fraction 0.06 --fault-at 3 --duration 14`, seeds 2, 3 and 4, in seconds.
The prototype had the changes 2 and 3 and a first version of [K21's](bug-K21-follower-stays-behind-under-floods.md), on the earlier send window. No run had a violation.

| | p99 | p99.9 | Longest recovery |
|---|---|---|---|
| 67b73a1f | 0.90, 0.81, 0.85 | 2.47, 2.17, 2.49 | 3.74, 3.48, 3.16 |
| Prototype | 1.05, 0.81, 0.82 | 1.17, 0.88, 0.87 | 2.97, 3.37, 3.02 |
| Without change 2 | 0.85, 0.84, 0.86 | 2.44, 1.42, 2.40 | 3.46, 3.71, 2.96 |
| Without change 3 | 0.96, 0.81, 0.88 | 1.13, 0.89, 1.18 | 3.72, 4.20, 3.63 |

At 512 nodes with 18 s of load and seed 501, the prototype lowered the longest recovery from 7.5 to 4.9 s, and the late deliveries from 14,281 to 0. Its p99 rose from 6.1 to 10.2 s, which showed cause 1.

With all changes, the new send windows and 24 s of load, the p99 is 3.7 s against 7.1 for release 0.9.0, and the egress ratio 2.43 against 2.64. The busiest crashed sender signs within 2 s, and the p99 until the signature is 0.2 s.
**Totality is still violated:** the longest recovery is 5.9 s, with 4,679 late deliveries against 1,088. The p99 is now that of all senders at the returned nodes, which are still catching up 5 s after their restart.
The prototype's 4.9 s had an immediate pause, the earlier send window, and sent no backlog of its own meanwhile. Which of these costs the second was not measured.

## Still open

- Partners queue up to 0.8 s of shards for a node that is down, and a pause does not withdraw them. By calculation they take 0.4 s of its link at peak. On 44 Mbit/s they took 0.8 s, and the median recovery of one run rose from 4.2 to 5.3 s.
- An update with a subject still waits for the own entries of the current state, whose fetch starts after phase 1.
- A wiped node signs only once it has delivered its own messages, and so all that they cite (K38). The speed of its catch-up is unchanged, and was not measured again.

**Tests:** `floods::restarted_node_signs_while_the_load_keeps_it_behind`, `floods::returning_hub_sends_its_backlog_while_it_catches_up_during_a_flood`, `floods::restarted_node_pauses_its_shards_before_it_knows_its_backlog`, and for cause 2 only a unit test of `flow/queue.rs`.
