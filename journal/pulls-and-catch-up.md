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
