# Routes, packet sizes and name lookups

## Problem

Three faults stopped delivery for good on seven real processes with wire version 1. Times are from two runs on loopback.

| Fault | Cause | Delivery now |
|---|---|---|
| A second process with a node's key ran for 2 s | A peer's sessions shared one address, and any datagram counted as liveness | 0.01 and 0.11 s |
| A multi-homed node lost its default address | Replies left from the default source address | 3.1 and 3.2 s |
| A path dropped packets above 1,124 bytes | Small datagrams kept the session alive, and a retransmission had its original size | 0.05 and 0.06 s |

All three come from not knowing whether this session's datagrams, of this size, arrive over this route. Only a report proves that, so reports now answer all three questions.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How does a stream of unacknowledged votes learn of a fault? | A padded probe and its answer are two packets per check. Nonce gaps at the receiver cost none, but show nothing when every vote is too large | A flag on a vote and one report: every 10 s, or 1.5 s if a failover is possible. That adds 1.3% or 8% to the packets of 8 votes per second |
| First size | 1,500 costs every tunnel about five round trips per session. Probing for 60,000 would send 30 MB to 512 subscribers at once | 1,280 and a probe for up to 1,500; larger settings at once |
| Name lookups | A pool of 16 threads was blocked by 16 slow names. An asynchronous DNS library bypasses the host's name service configuration | A short-lived thread per lookup, two per member |
| Why a handshake fails | Silence hides a node from scanners, and also hides an old roster from a new member | A 19-byte rejection that repeats the initiation's MAC |

## Wrong guesses

- A size report that covered the whole 10 s since the last one missed a limit that appeared within them: 133 votes were lost, against under 90 with a report of the last 2 s.
- Closing the oldest of three sessions closed the one that the peer was using, when repeated handshakes succeeded in one direction only. The least recently used one is closed now.
- A handshake at an address that fails validation counted as an answer, so that peer's queue never expired.
