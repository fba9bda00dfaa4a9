# Attacks on full uplinks

**Problem.** With a sample of 512 at peak, only `mixed` and `silent` had been simulated. Single behaviors are worse, because all Byzantine members then do the same.

**Method.** `simulate --nodes 512 --full-quorums --rate 2000 --duration 15 --network wan --byzantine 0.2 --behavior B --faults crash`, seed 1, one run each. Times are in milliseconds.
With the catch-up changes of [backlog-fetch.md](backlog-fetch.md), the p99 was 2,066 for `withhold`, 2,089 for `lie`, 2,452 for `equivocate` and **4,128** for `flood`, without a violation.

An honest uplink has 23.3 usable MB/s. Under `flood` it carried about 12 of pushes, 5.5 to 6.5 of frames, 1.4 to 3 of pull responses and 0.7 of control packets, plus headers. Queues reached 230 ms.
The budget does not prevent this. It allows 35% more than the honest load, while 80% of the members relay for all.

## Options

The first column of figures is for 7 s without the crash, from the header's timestamp, and omits the messages that were undelivered 3 s later.

| Option, under `flood` | p99, short run | p99, whole run |
|---|---|---|
| None | 1,958 | 4,128 |
| Frames on a common wall-clock grid of 170 ms | 7,333 | |
| 6% more bandwidth, as an estimate for smaller frames | 1,732 | |
| Every sender held to an eighth of its quota, as an upper bound | 1,715 | |
| Packed bitmaps, and quotas that fall three times as fast as with the CPU delay, from a queue of 40 ms | | 2,223 |
| The same at the speed of the CPU delay | | 2,733 |
| **The same from a queue of 25 ms** | | 2,139 |

**Packed bitmaps.** A frame of 1,480 bytes had 685 of names, 258 of group hashes and 498 of bitmaps, half of them zero. Omitting those lowered frame traffic from 5.3 to 5.5 MB/s to 4.4 to 4.8 in seconds 1 to 4,
before quotas fell. Its effect on the p99 was not measured alone. Only frames above one datagram are packed, so that earlier builds can read all frames of a moderately loaded network.
Names with an 8-bit suffix would save about 170 bytes more. They were not built: a receiver would expand them from its own frontier, and a sender can make frontiers differ.

**Quotas that follow the queue have a cost.** The harness gives honest senders 20 times their mean rate. With only 3 times, 160 nodes on 145 Mbit/s under `silent` had a p99 of 1,518 without the rule, and 2,317, 1,545 and 2,123
with the three variants. We chose the variant whose worse case is the lowest. A flood delays every sender, and the rule only those that use more than an eighth of their quota.

**Equivocators' echoes** made vote replies take 0.5 MB/s, although no node needs them. Without them, and with the first variant, `equivocate` had 1,765.

## Result at d180ca6

| | `silent` | `drop` | `delay` | `equivocate` | `withhold` | `lie` | `flood` | `mixed` |
|---|---|---|---|---|---|---|---|---|
| p99 | 1,271 | 1,646 | 1,668 | 1,765 | 1,999 | 1,926 | **2,272** | 1,720 |
| Slowest recovery | 3,677 | 3,683 | 4,142 | 3,708 | 4,177 | 4,153 | 4,168 | 3,747 |
| Slowest totality | 3,481 | 3,526 | 3,802 | 3,842 | 4,007 | 3,970 | 4,058 | 3,615 |

Recovery under `lie` and `flood` had been 3,707, and the increase was not traced. 3,000 nodes under `mixed` (5 s, seed 2, no crash) went from 1,644 to 1,259 at 862c801.

## Wrong guesses

- **That aligned frames save most of an interval per vote.** The median decision was no earlier, and the slowest node fell 6 s behind, which was not traced. 300 real nodes on a saturated machine had a p99 of 3,085, 2,915 and 2,975
  with grids of 80, 100 and 160 ms, against 3,027.
- **That the decision time is the better signal**, since all nodes see the same one. It includes the time for which a message is throttled, so it would feed back on itself. It was not built.

## Open

Members that flood with pulls still take 0.8 MB/s of the mean uplink, and those that relay nothing 3.5. Each node judges by its own queue, so a flood still passes through the stripes that have room.
