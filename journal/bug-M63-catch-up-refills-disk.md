# M63: After the remedy for a full disk, the catch-up filled it again

A tester of the storage layer found it (model-labelled). It came with the second fix of [M19](bug-M19-slow-catch-up-with-small-limit.md), in release 0.5.0.

## How it showed

A disk of 48 MiB filled, and the node missed 60 MiB. With a limit of 45 MiB, the restarted node filled the disk again within seconds, up to four times in a row. Release 0.4.0 did not.

## Cause

Fetched messages and pulls in flight could take half of the limit from the first round trip on, because the pull window counted the reserve twice.
The log may grow to twice its undelivered messages and two segments, so half is more than the limit holds.

## Fix

Until the backlog is full, both together take at most 3/8, as in release 0.4.0. Pulls still use the room that fetched messages leave.

| Case | Before | After |
|---|---|---|
| The tester's case on real processes: runs that failed again | 3 of 4 | 0 of 4, with peaks of 40 to 42 MiB |
| One sender, simulated, five limits from 12 to 32 MiB: peak, relative to the limit | 104 to 118% | 84 to 93% |

## Test

`catch_up_of_one_sender_stays_within_the_size_limit`, which failed without the fix.

## Cost

Only a backlog near or above the quarter of the limit is affected. The simulated case of M19 takes 7.4 instead of 6.3 s. Five simulated backlogs of three limits on `lan` took between 3% less and 27% more time; one run each.

## What remains

Several senders can still exceed the limit, which is [M64](bug-M64-catch-up-of-many-senders-exceeds-size-limit.md): a full backlog adds the reserve, and later messages add to that.
With five or ten senders and backlogs of three limits, simulated peaks were 83 to 181% without new traffic, against 83 to 240% before. With a fifth of the limit in new traffic per second, they were 117 to 430%, against 117 to 339%.

| Alternative | Result |
|---|---|
| A backlog is full at an eighth of the limit | The tester's case passes too, and M19 takes 6.55 s. Several senders still reached 335%, and pruned history needs its header pass earlier. Not kept. |
| The log exempts 4/3 instead of twice its undelivered bytes | Not built. The second half keeps a delivered backlog readable while the next one arrives. |
