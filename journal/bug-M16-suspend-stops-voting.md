# M16: Nodes kept following after a suspend

A tester of recorded histories found it (model-labelled).

## How it showed

Seven hosts were suspended with their monotonic clocks stopped, and resumed 1 s apart. The first was `following` in 188 of 200 samples.

## Cause

A lasting step between two clocks was taken for transit delay, and forgotten at 1 ms per 200 ms.

## Fix

The bound from probes that fixes [M6](bug-M6-pause-stops-voting.md).

## Test

`probe_reply_removes_a_clock_step_and_keeps_a_real_delay`.

## Cost

None. Without a visible pause, the correction waits for the regular probes of a quarter of the sample: by calculation 32 s at 3,000 members.
