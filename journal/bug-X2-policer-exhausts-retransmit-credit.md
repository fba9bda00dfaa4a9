# X2: Behind a policer, a session stalled at 16 kB/s

A tester of release 0.9.0 found it (model-labelled).

## How it showed

A node's downlink had a policer of 4 Mbit/s. A catch-up of 35 s could take over 120 s, and a session stayed slow for up to 12 s after the policer was removed. A queue of the same rate passed.

## Cause

A policer has no queue, so the round trip stays short. The smallest window of 3 KB is then 1.5 MB/s at 2 ms, and the session loses two thirds of its bytes for good.
New bytes earn credit for half as many retransmissions, so the credit ran out with up to a window lost, and all of that was repaired at `CREDIT_BYTES_PER_SECOND`.
A large bucket has the same effect on any path: slow start passes it, and then loses more than the credit.

## Fix

The credit is unchanged, because it bounds what false reports cost. The session now slows down before it has spent it. The *free* credit is what remains once the known losses are repaired.

- As the free credit falls below the initial one, the window is spread over a longer time than the round trip, up to 187 ms. That gives the smallest window the rate of a session without credit.
- Once a path has been congested, the bytes in flight are at most half of the free credit. The limit of the credit is therefore twice the largest window.

## What was tried

The slowest of six bursts of 2.4 MB through 4 Mbit/s, in simulated seconds. Each row includes the earlier ones. The policer needs 4.9, 4.0 and 3.0 s.

| Change | 1 ms, bucket of 64 KB | 20 ms, 500 KB | 60 ms, 1 MB |
|---|---|---|---|
| None | 61.9 | 53.6 | 46.1 |
| A period in proportion to the spent credit | 5.4 | 17.4 | 46.9 |
| Known losses count as spent | 5.3 | 4.3 | 38.9 |
| At most half of the credit in flight | 5.3 | 4.3 | 14.9 |
| The cube of the spent share, and half of the *free* credit | 5.3 | 4.2 | 3.5 |

- A linear period also slowed sessions that had overflowed a queue once: six peers behind 12 Mbit/s took 3.8 s instead of 3.5. With the cube they take 3.5 s.
- Limiting the bytes in flight from a session's start cost a satellite peer a fifth of its first seconds, so it waits for a congestion.
- Credit for acknowledged retransmissions was rejected on paper. False reports would cost twice the traffic instead of 1.5 times.

## Cost

Behind a limit of 1,000 packets/s, a catch-up of 3.4 s takes 3.9 to 4.5 s at one-way delays of 1 to 60 ms. It took 3.8 to 4.5 s from 10 ms on, and 15 s below.
One satellite peer fills 89 to 90% of its link instead of 91 to 92%.

## Test

`bursts_behind_a_policer_take_little_more_than_the_time_of_its_rate`. On real processes, a node had its burst 0.3 to 0.4 s after the policer was removed.
