# X3: Among 2,000 observers, one cannot use its reserved rate

**Status: open.** No fix was attempted. A tester of release 0.9.0 found it (model-labelled).

## How it showed

An observer with a reserved rate of 1,000,000 bytes/s published 400 updates of 1,000 bytes per second on an idle network. With 2,000 offline observers in the roster, the p99 latency was 17 s. Without them, the case passes.

## Cause

Any number of observers may be hostile, so `EchoWindows::get_window` divides `OBSERVERS_WINDOW` equally among them, whatever their reserved rates. Each of 2,001 gets 38 messages, and a sender keeps at most half of its window unstable. Its rate is thus 19 updates per round of delivery and stability query, so a longer path lowers it further.

## Test

`known_issue_x3_*` publishes at that rate for 5 s on the simulator's `wan` network. 5 s later, a voter lacks about 1,500 of the 2,000 updates. Its control has no further observers.
