# L1: a node that was up to 46 s behind served its state as complete

**Found by** testers of client records and a code review (all model-labelled), on real processes.

**Symptom.** `/readyz` was 200 and the state complete but old: behind a busy sender on a slow link, in a long catch-up, after a gap, a pause or a suspend, and on the minority side of a partition.

**Cause.** The lag was zero until one of eight detectors raised it. Each had to notice its fault first, and five earlier fixes had each added or patched one. The clock also stopped in a suspend.

## Fix

One value, `current_as_of`, which only a proof advances. [Protocol](../docs/protocol.md#being-current) has the rule and [Bounds](../docs/bounds.md#the-proof-of-being-current) the tolerated liars. The daemon's clock is `CLOCK_BOOTTIME`.
Deleted: `Outage`, the three backlog ages, `has_current_quorum`, `compute_missing_time`, both reported delays, and the sum of lags in `health.rs`. No packet has changed, so it works beside 0.9.0.

| Option | Verdict |
|---|---|
| Probe the whole sample in every round | 256 more probes per second at 3,000 members, at peak too |
| Renew only while clients read | A real node always has a stream with heartbeats, and a health check would wait for a round trip |
| Probe only the committee | It tolerates 10 liars instead of 132 |
| **Probe only where frames do not renew the proof (kept)** | Frames already carry their voter's clock. One probe ties that clock to this node's, and a busy node then needs no more |

`lag_ms` stays 0 for a healthy node, because released clients take 0 for "caught up". At first a pure queueing delay of 2 to 5 s therefore showed no lag, which [L10](bug-L10-queue-shows-no-lag.md) has fixed.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Probe in every state | It can only slow a catch-up, in which no round finishes | None while recovering or behind, and none for members that do not vote or answer, unless the quorum needs them |
| A fixed 2 s between probes, and a lag from an age of 4 s | A satellite voter showed 4.0 and 4.1 s at a step from idle to load, while no message was 1.5 s late | Probes leave a round trip early, and the lag starts at 5 s |
| Only probes and regular frames date a stream | A satellite voter that alternated between voting and following got only merged frames, and reached 6.0 s | A merged frame counts as of its request |
| Probes that improve an imprecise time, under any load | With slow disks every frame looks imprecise, so an overload added probes | None of those under overload |

## Cost

| At 3,000 members, calculated | Probes per second, each with a reply, sent and also received |
|---|---|
| 0.9.0, idle | 4 |
| Idle voter | About 260, and 400 on a satellite link. That is about the packets of one update every 3 s, and an eighth of the frames at peak |
| Idle observer | About 68, which it only sends |
| Busy voter | 4. An overload adds at most one per 2 s for each voter whose frames are that late |

`idle_node_probes_each_voter_every_two_seconds_and_a_busy_one_only_in_turn` checks these rates among 30 members. 3,000 were not run.

The highest age of any proof, in seconds, among 22 simulated members on `wan`, one run each (`proof_of_a_healthy_network_stays_recent`). The longest wait for a known message is in parentheses.

| Updates per second, and 15% attackers | Terrestrial nodes | Satellite voters | Satellite observer |
|---|---|---|---|
| 0.05, silent | 2.5 (0.1) | 2.7 (0.0) | 2.8 (0.7) |
| 1, silent | 2.2 (0.2) | 2.7 (0.5) | 3.3 (1.1) |
| 100, silent | 0.9 (0.3) | 3.3 (1.0) | **4.6 (3.0)** |
| 1, `mixed` | 0.9 (0.3) | 2.7 (1.6) | **5.2 (4.0)** |
| 100, `withhold,equivocate,lie` | 1.0 (0.5) | 3.4 (1.7) | **5.9 (4.2)** |

Only the bold cases reported a lag.
A satellite observer pulls every payload, and under load really is seconds behind. Its alarm is true, but can come about 1.7 s early, because the proof dates from the preceding round.

## Tests

`simulator/freshness.rs`, the oracle's rule `freshness` in every run with a monitor, suspends in 15% of the fault schedules, and two mutations. The promise check's `state_staleness` now allows 5 s after a quorum's delivery.

Any new packet changes which packets a simulation loses, and that showed five tests which pass by their seed:

| Test | Evidence | Change |
|---|---|---|
| `first_pulls_do_not_overload_a_link_far_below_its_configured_speed` | Of 24 seeds, 8 exceeded its 39.3 s without renewal probes and 3 with them. The means were 37.4 and 37.0 s | 15 seeds: the median meets that limit, and all finish in 59 s |
| `satellite_node_catches_up_at_link_speed` | Without renewal probes, four seeds were from 0.07 s over its limit to 1.2 s under it. An early version of them added 0.1 to 0.7 s. It failed in three of seven versions | None |
| `goodput_holds_when_disks_are_the_limit` | Six seeds took 2.4 to 4.6 s of the allowed 5 s in 0.9.0, and 2.7 to 5.2 s before the last change above | None |
| `next_update_follows_committed_ones_after_a_disk_loss_between_their_carriers` | Its search found no set-up with seed 3 | It searches further seeds |
| `publish_around_a_restart` | It expected concurrent retries to be accepted in their first order | It compares sets, and the oracle checks the order |
