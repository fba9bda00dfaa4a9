# Pulls, and publishing during a catch-up

All figures are simulated, on `wan`. "Before" is release 0.7.0.

## A restarted node publishes (F9)

**Problem.** The fence waited for the whole recovery, and so for every sender's backlog: 11.2 s behind 13.5 MB at 10 Mbit/s.

**Decision.** The fence needs a confirmed roster, the state of a quorum, and the member's own slots: those that an honest member has delivered, and one round for those that
single members report. With that the node fences and signs, and its first update takes **0.25 s**. The rest of the recovery protects other things, and stays:

| It protects | So until its end the node |
|---|---|
| Forgotten echoes and promises | Casts no vote, and answers no fence. Its own quorum is therefore made of other members. |
| "Not found" | Refuses an unknown link with 503, or keeps the update queued |
| The time limits of a sender | Does not run its voting clock |

After a disk loss, the own slots cite other senders, so the node still waits for those.

A sender with at most 8 queued slots passes the backlog in the queue of pulls. Its updates otherwise waited for the whole backlog whenever a push was lost.

## Pulls (M5, M12, M70)

**Problem.** A pull's size was a guess that nobody enforced. A late request left the window and was repeated at up to four peers, while its first response was still arriving.
Its timeout came from two medians of earlier response times, which outlasted the congestion that had caused them.

**Decision.** A pull has a byte limit, and the responder defers what exceeds it. An *overdue* request stays in the window, so a full link gets no hedge. It is *abandoned* only
on evidence that the link is free: a later response has overtaken it, or nothing arrives. Timeouts follow from the round trip and the fill of the window, so both medians are gone.

Seconds until the last delivery. A list is seeds 1 to 6; the tests use seed 1. Each row includes the earlier ones.

| Change | 25 maps at 0.5 Mbit/s (limit 39) | 100 maps after 300 small updates, 2 Mbit/s (limit 42) | 100 maps, 2 Mbit/s |
|---|---|---|---|
| Before, from [M5](bug-M5-slow-link-collapse.md) | 71 | 165 | 35 to 37 |
| Byte limit and two stages; abandoned at twice the time of a later response | 48 | Within the limit | |
| The window counts the bytes of partial responses | 50, 54, 39, 51, 46, 48 | 35, 44, 87, 89, 90, 85 | 32 to 35 |
| A partial response is abandoned at 8 times that time | 38, 38, 39, 40, 40, 40 | 32, 36, 88, 88, 91, 85 | 31 to 33 |
| A margin of one message instead of two | 36, 37, 39, 38, 35, 39 | 32, 85, 83, 88, 36, 32 | 31 to 33 |
| **Parallel requests for a late message take only unused room** | The same | 32, 32, 31, 33, 32, 32 | 31 to 33 |

A factor of 4 left two of six seeds at 48 and 54 s. Never abandoning a partial response gained nothing over 8, and lets a peer that sends slowly hold its part of the window.

**A wrong guess.** The second test passed with its own seed from the first row on, while four other seeds took 85 s. There a deferral and one timeout had made every map a third attempt, which asked three peers.

**M12 stays open.** The link carries 2.31 MB/s of responses, so 168 maps need 4.8 s, after 0.2 to 0.35 s for the handshake and the first frames. The six seeds take 5.1 to 5.7 s, and five have at most one duplicate.
That is 77 to 86% of the link, but the test's 5 s leave no time for the confirmation of the last ids.

**Not built.** Ranges instead of lists of slots: a target takes 12 bytes, and lists let one request cover many senders in the order of their age.

### Failures of the first version

| Symptom | Cause | Fix |
|---|---|---|
| p99 of 2.8 s at 420 nodes under `drop-all` and `withhold-all` | A hedge asked one peer, the next by rank, which attackers can be too. Any overdue request reduced the window. | A retry asks a peer by distance, and two if they fit (2.1 s). Only a late *partial* response reduces the window (under 2 s). |
| The maps after small updates took 40 to 50 s | Those retries went to 17 peers, each with its own byte limit | The retries of a backlog stay together: 34 to 37 s in six seeds |
| 3.5 s for a lost request after a partition | The delay was fixed at the request, from a round trip of 1.8 s | The present median limits it |
| The link idled for 0.7 s at the start of a catch-up | A deferral raised 90 small requests to 64 KiB each | They share their byte limit. No gain by itself: 4.14 to 4.05 s. |
| A wiped node needed 5.3 s behind slow disks | Two peers held the whole reduced window | A peer's part shrinks with the margin |
| A satellite node fell to half of its link | The reduced margin was one message, so slow sessions shrank the window | The reduced margin is what has arrived: 19.5, 19.8 and 18.2 s to 18.4, 15.7 and 16.5 s |

**The satellite case has little margin.** With a period of 2.25 round trips, seeds 1, 2 and 4 take 16.6, 14.9 and 17.3 s, against limits of 17.3, 15.7 and 16.6 s. Periods of 1.5 to 2.5 round trips, a smaller share per
slow peer and retries by rank all stay within the scatter of about 0.7 s. The first round trips include the handshake, so the first window is twice too large. The sessions then run at 1.8 MB/s together instead of 2.3, probably
because of those losses. A round trip that excludes the handshake is the next thing to try.

## Catch-up at peak, with shards

`simulate --nodes 48 --full-quorums --rate 2000 --duration 10 --network wan --byzantine 0.2 --behavior mixed --faults crash --fault-at 1`, one run each. Each row includes the earlier ones.

| Change | Longest recovery, s | p99 of the others, ms |
|---|---|---|
| None | 5.57 | 704 |
| Shards pause while pulls wait for the window | 4.14 | 770 |
| A window and timeouts of 0.6 times two cycles of a round trip and 100 ms | 3.33 | 732 |
| The committed period and retries | 3.62 | 734 |

Shards took over half of the link for messages that could not be delivered before the backlog. The longer queue at the responders hid withheld responses for over a second per attempt.

## A node without enough CPU

48 nodes under `drop`, with a vote interval of 125 ms and 12 s of load. An uncommitted change charged each frame what its share of a sample of 512 costs, which gave a voter about 120 µs per delivery.
Two nodes had 0.15 cores, about 60% of that, drawn anew each second from 0.5 to 1.5 times as much. One run each:

| Change | p99, s |
|---|---|
| None | 4.6 |
| No return to voting for 3 s after a late batch, and no timeout for the node's own lateness | 2.9 |
| And a pause of shards | 2.6 |
| The same with the smaller window, with and without the first rule | 4.4, 3.4 |
| The same, following from a lag of 200 ms, and a return only after a whole backoff without lag; not kept | 2.3 |

**The target of 2 s is missed**, and single runs scatter by as much as the changes gain. The traces show where the time goes. A steady follower lags by 0.1 to 0.5 s. Each change of mode adds 0.6 to 1.7 s,
because the node processes merged frames instead of messages, and decides nothing between the two kinds of streams. Keeping the committee's reports during a return would remove that.

The traces also showed three faults in these variants, which the committed version corrects and which were not measured again with that cost: the pause sustained itself, late batches counted only pushed messages,
and the window's period could be shorter than one batch.
Without that cost, a voter takes 67 µs. Two nodes with 0.105 cores, 79% of its need, then gave a p99 of 2.08 s.
