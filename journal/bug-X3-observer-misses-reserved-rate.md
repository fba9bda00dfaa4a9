# X3: Among 2,000 observers, one cannot use its reserved rate

**Status: open.** A fix was built and undone. A tester of release 0.9.0 found it (model-labelled).

## How it showed

An observer with a reserved rate of 1,000,000 bytes/s published 400 updates of 1,000 bytes per second on an idle network. With 2,000 offline observers in the roster, the p99 latency was 17 s. Without them, the case passes.

## Cause

Any number of observers may be hostile, so `EchoWindows::get_window` divides `OBSERVERS_WINDOW` equally among them, whatever their reserved rates. Each of 2,001 gets 38 messages, and a sender keeps at most half of its window unstable. Its rate is thus 19 updates per round of delivery and stability query, so a longer path lowers it further.

## The attempt

In 701581ec, an observer got the larger of its equal part and its reserved share of the budget, while the frames of a quorum showed a release after 0.9.0. The case passed on real processes with a p99 of 0.07 to 0.13 s, for a calculated 16 MB more at most.

A tester of that fix (model-labelled) rolled two of four voters back to 0.9.0 while the observer used the larger window. It delivered nothing for 100 s, and resumed only once they were upgraded again. Nothing was lost.
By reading, an `Accept` needs all undelivered originals stored at a quorum, and 0.9.0 stores only the equal part. The sender cannot shorten that suffix, since the upgraded voters have echoed it. Liars that claim a later release could cause the same during an upgrade.

No observation rules out a later rollback. Only a roster that requires a higher wire version does, so that change can return with the next one. A lasting stall is worse than this delay.

## Test

`known_issue_x3_*` publishes at that rate for 5 s on the simulator's `wan` network. 5 s later, a voter lacks about 1,500 of the 2,000 updates. Its control has no further observers.
