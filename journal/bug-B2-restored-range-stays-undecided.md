# B2: After a restore of all nodes, a range is neither delivered nor a gap

A tester of release 0.9.0 found it (model-labelled).

## How it showed

Seven nodes were restored from backups of three ages, with more traffic between two backups than the retention holds. The five with the oldest backup were unready, with a growing lag and no problem, although a member served the range. After 700 s they were ready, and `/v1/state` still answered 503.

## Cause

By reading: one member retains the range and one has pruned it. Together they raise `ends.delivered`, so the others count themselves as behind. But neither the id nor the floor has `feedback_threshold` reports (`repair/queries.rs`).

The range must also follow a gap. Otherwise the others fetch it, and echo it as a new message. After a gap without an id, they cannot check its `prev`, so they cast no vote. The first version of the test had no gap, and therefore passed.

## Fix

The manual already says that history becomes a gap if its holders are too few to confirm it. Only a floor with `feedback_threshold` reports started the search that leads there. A search now also starts if all of these hold:

- `feedback_threshold` members have delivered or pruned the head, so an honest one has, and one of them reports a floor.
- A quorum has answered, and the head has been queried for 10 s.
- Fewer than `feedback_threshold` members have stated a ready vote, a commit vote or a delivery with its id.

The last condition keeps liars from causing a gap in a slow network: a delivery implies that many honest ready votes, unless they are pruned or lost. The range ends at the highest reported floor, and at most at what an honest member has delivered.

**Rejected:** delivering the holder's message. With a hostile sender, one holder could supply another version than the pruned one.

## Test

`update_that_one_backup_retains_and_one_has_pruned_is_delivered_or_in_a_gap`. Without the fix, the five nodes have a lag of 140 s after 140 s.
