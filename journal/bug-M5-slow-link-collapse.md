# M5: Catch-up collapsed on a slow link

A tester of the core found it (model-labelled).

## How it showed

26 MB at 10 Mbit/s took 243 s and 300 MB of traffic.

## Cause

The pull window counted messages, with a minimum of 48. Requests timed out while their responses waited in queues, and went to up to four more peers. A response older than 6 s was discarded.

## Fix

- A response for a missing message is always accepted.
- The window is in bytes: what has arrived in two request cycles, in total and per peer, plus an initial part. Overdue requests and long response times reduce that part.
- A peer is silent only if the transport has no partial response from it. Otherwise its timeout is twice the median response time, including queues.
- At the end of a backlog, the requests of the slowest peers are repeated elsewhere.
- Without a backlog, only recent response times can raise a timeout. Old ones kept a pull open for 6 s after a slow link had recovered (seed 807622).

This removes `LONG_PATH_*`, `MAX_PATH_EXCESS`, `REFUSAL_WEIGHT`, `WINDOW_TIME` and `MIN_WINDOW`.

## What was tried or rejected

A node that has seen no message assumes the largest size, so its first round has 16 requests. The window uses each sender's mean size, and overshoots for one round if the sizes jump.

## Test

Single simulated runs. The satellite test's limit is 17.4 s; each row includes the earlier ones.

| Design | Catch-up |
|---|---|
| Byte window with equal shares for the faster half of the peers | About 19 s: slow sessions timed out, and silent peers were asked again |
| Each peer's share follows what it has served | 17.6 s, of which one slow session took the last 2.5 s |
| Repeat the last requests, and one time sample per peer and batch | About 16 s |

With the seeds 1 to 8, seven runs of that scenario ended 0.8 to 2 s within their limit, and seed 7 was 0.4 s late.

A node that is configured for 200 Mbit/s, on a link of 0.5 Mbit/s with a queue of 2 s, delivers 92 of 100 large messages in 1.5 times their link time. Its first 1 MiB of
responses overflows the queue, so most peers look silent. Serving the rest of the backlog before any retry gave 96, and was not kept. This case is open.

## Cost

`backlog_arrives_near_the_speed_of_a_slow_link_and_oldest_first`. The open case is `known_issue_m5_first_pulls_overload_a_link_far_below_its_configured_speed`.

## Second attempt

The first window is 17 s of that link. Its queue drops whole bursts, so peers look silent and their messages are requested again elsewhere, while the transport still repairs
the first copies. The rows are simulated seconds with the seeds 1 to 3. The payloads take 26 s on both slow links, and the open test allows 39 s.

| Change | 0.5 Mbit/s | 2 Mbit/s | 20 Mbit/s, the test of M12 |
|---|---|---|---|
| None | 76, 74, 108 | 37, 35, 37 | 5.3, 5.2, 5.0 |
| No peer counts as silent while another's partial response is overdue | 52, 59, 104 | 32, 32, 36 | 5.25, 5.15, 5.0 |
| No request expires while its peer has a partial response | 66, 70, 75 | 34, 34, 34 | 5.3, 5.35, 5.0 |
| While a partial response is overdue, no overdue bytes are forgotten and the window has no minimum | 65, 58, 108 | 35, 35, 34 | 5.3, 5.15, 5.0 |
| All three, and no repetition of a partial response at the end | 49, 51, 72 | 30, 30, 33 | 5.3, 5.35, 5.0 |
| A first window of four messages | 46, 61, 81 | 32, 33, 31 | 5.45, 5.2, 5.1 |
| A first window of two messages | 58, 64, 71 | 32, 32, 32 | 5.2, 5.2, 5.15 |

None passes the test, and none was kept. By reading, the first four let a hostile peer that never completes a response lengthen timeouts, and a smaller window
costs every ordinary catch-up more round trips. Even with two messages the link is used poorly, so the first window is not the only cause; the rest was not traced.

## Mixed sizes

A tester of slow links (model-labelled) showed two more cases on real processes, both with `network.uplink_mbit` set. Neither has an attempted fix.

- At 2 Mbit/s, 100 maps after 300 small updates took 88 s instead of 30 s. By reading, the window assumes the sender's recent mean size, and so admits all maps at once:
  `known_issue_m5_maps_after_small_updates_overload_a_slow_link`.
- At 1 Mbit/s and 55% load, with one map per seven small updates and no fault, the lag grew to 26 to 44 s within 80 s. A map takes longer on the link than the delay before a pull, and
  the second copies keep the link full; that is inferred from counters: `known_issue_m5_maps_among_small_updates_leave_a_slow_link_behind`.

## Third attempt

A trace of the maps after small updates confirms the reading. All maps are requested as if they had 320 bytes, time out, and go to up to four more peers. A responder hands up to 2 MiB per peer to its transport,
which cannot withdraw them, so the link carries copies of stored messages for two minutes. The counters show most of them as refused, not as duplicates.

Simulated seconds with the tests' seed; one run each. None of these changes passes a test, and none was kept.

| Change | 0.5 Mbit/s (limit 39) | Maps after small updates (42) | Maps among small updates (85) | M12 (5) |
|---|---|---|---|---|
| None | 71 | 165 | 110 | 5.3 |
| No request expires while response bytes arrive and its peer has a partial response | 70 | 133 | 93 | 5.3 |
| No parallel requests while the window is reduced | 71 | 161 | 110 | 5.3 |
| Overdue bytes of peers with a partial response count against the whole window | 96 | 111 | 101 | 5.5 |
| The first two, and four times the delay of a pull while pushes are late | 70 | 133 | 88 | 5.3 |

The first change removes most timeouts and still loses two thirds of the link, so timeouts are not the only cause. By reading, a fix needs a byte limit in each pull that the responder applies,
and responses that the transport can withdraw. That was not built.

The [fourth attempt](pulls-and-catch-up.md) built the byte limit, and [K23](bug-K23-pull-duplicates-slow-push.md) has the maps among small updates.
