# B2: After a restore of all nodes, a range is neither delivered nor a gap

**Status: open.** No fix was attempted. A tester of release 0.9.0 found it (model-labelled).

## How it showed

Seven nodes were restored from backups of three ages, with more traffic between two backups than the retention holds. The five with the oldest backup were unready, with a growing lag and no problem, although a member served the range. After 700 s they were ready, and `/v1/state` still answered 503.

## Cause

By reading: one member retains the range and one has pruned it. Together they raise `ends.delivered`, so the others count themselves as behind. But neither the id nor the floor has `feedback_threshold` reports (`repair/queries.rs`).

The simulator adds a condition: the range must follow a gap. While the holder had pruned nothing, the others delivered the range within 8 s in the cases with a few updates, and they also delivered 2,000. That was the first version of the test, which therefore passed. After a gap, the chain has a `Search`, for which `is_unconfirmed` is false. That is the likely difference, and it is not traced further. The stall ended with a second gap once the holder had pruned the range too.

## Test

`known_issue_b2_*`. After 140 s, the five nodes have a lag of 140 s.
