# K40: A satellite catch-up misses its limit in some seeds

**Status: open.** The attempts below failed. [Earlier ones](pulls-and-catch-up.md#failures-of-the-first-version) did too.

## Where the time goes

Three of the seeds 1 to 8 of `satellite_node_catches_up_at_link_speed` are late. Seed 7 takes 16.3 s of an allowed 15.4:

| Part | Seconds |
|---|---|
| The handshake, the first frames and the first pull: three round trips | 2.2 |
| 25 MB at the link's 2.3 MB/s of responses. 3 MB of those are updates that were held back by their links to this node's, and are due by the same time | 11.5, calculated |
| The growth of the pull window | About 1 |
| The end: large messages on the slowest sessions, and 450 copies from hedges | About 1.6 |

The first two parts are fixed, and leave 1.7 s. Which packets are lost changes the result by about 0.8 s either way, so a pass on most seeds needs the last two parts to nearly vanish.

## Attempts

Seconds for the seeds 1, 2, 4 and 7, with the outage's traffic compressed into 8 s. The variants of a seed share their state up to the restart. None was kept.

| Change | Seconds |
|---|---|
| None | 16.5, 18.1, 16.2, 17.4 |
| A: no direct push to a follower that has paused its shards | 16.9, 15.3, 15.8, 17.0 |
| A, and B: a peer's initial share is at most half of what it has served | 15.9, 15.2, 16.0, 15.4 |
| A, and C: a backlog's hedges go to the best-ranked peer | 17.0, 15.7, 15.4, 15.4 |
| A, B and C | 16.1, 14.8, 15.2, 15.4 |
| A, and a period of two round trips without the handshake | 17.7, 16.8, 16.0, 15.9 |
| A and B, and hedges go to the peer with the shortest queue | 16.7, 16.2, 16.1, 15.4 |
| The same, newest hedge first | 16.9, 16.4, 16.1, 15.9 |
| The same, and the end of a long queue is hedged at once | 17.2, 15.4, 16.4, 15.5 |

The best row did not carry over to the test's own scenario. Its margins there were 0.2, -0.1, 0.8 and -0.7 s, against a limit that was recomputed outside the oracle.
Hedges ahead of the last 256 slots gave -0.2, -0.1, 0.6 and -0.4 s. A doubled first window gave -2.7 s in seed 2 and 0.5 s in seed 7.

**A wrong guess.** The round trips that include the handshake were the named suspect. The larger window that they cause helps: without it, the slow sessions leave the link idle.
