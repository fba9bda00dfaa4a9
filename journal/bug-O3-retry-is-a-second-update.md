# O3: a retry was a second update after a clock correction or a lowered limit

**Found by** testers of 0.9.0 (model-labelled), on real processes. The first case was known as K10.

## A slow clock dated the gap

A wiped node booted with a clock 10 minutes behind, and recorded the time of the gap in its own history. After the correction, a retry's `first_attempt` was later than that time, so its unknown key counted as new.

The node now stores the difference between the wall clock and the log's running time at the gap. The gap's times move forward by whatever that difference has grown, and never back.

| Other option | Why not |
|---|---|
| Detect steps in the publisher, and rewrite the times | It misses a correction while the node is down, and an excursion into the future that spans a restart would refuse retries for good. |
| Record the gap as an expiry of the log's keys | The next own update could no longer lower the horizon, so queued retries after a disk loss would fail. |

Test: `retry_is_no_second_update_after_a_slow_clock_has_dated_the_gap_and_is_corrected`. Cost: an outage looks like a correction, so it moves a gap's horizon by its duration, which gives `outcome_unknown` for more unknown keys.
A gap that 0.9.0 has recorded has no such difference, and stays where it is.

## A lowered limit deleted a whole key file

A file of the higher limit held 32,000 keys and exceeded the new share by itself, so one key remained. The oldest file now stays in the working space until the later ones fill three quarters of the share, as an old segment does.
If the disk has room for the copy, it is rewritten with only its newest keys, as below.

Test: `lowered_limit_keeps_the_newest_keys_whatever_the_size_of_the_old_files`. `lowered_limit_keeps_the_newest_keys_of_a_file_that_exceeds_the_working_space` covers the rewrite. On a full disk, a file that exceeds the working space of 256 MiB is still deleted whole. The horizon then covers it.

## Updates without a key displaced keys

The node stores a generated key for each, because an outbox id finds its update through that key. A retry with `first_attempt` got `outcome_unknown`, and one without was a second update.

| Other option | Obstacle |
|---|---|
| Expire all generated keys first | If clients' keys fill the share, the outbox id of an update that was just saved would be unknown. |
| Drop them with their messages, in the merges | The retained history of a small node has keys for a third of its share, so the stated count would still not hold. |
| Find such updates through the index of deliveries | The most promising. Generated keys need a recognizable form, and a queued reply must keep a pruned link. After a rollback, 0.9.0 would not know these outbox ids. |

**Fix.** Generated keys have a fixed prefix. When the share is full, the oldest file that has any is rewritten without them, unless the later files take less than a quarter of the share. The horizon does not move.
A file's size determines the position of each entry, so a census counts its keys first. Both run in the steps of a merge, while the excess stays in the working space. The format is unchanged.

**Tests.** `updates_without_a_key_displace_no_key_of_a_client` and `generated_keys_expire_before_those_of_clients`.

**Cost.** Once the share is three quarters full, each key file is read once more, and one with generated keys is rewritten. A start that finds the share exceeded finishes that first. The outbox id of an update without a key can expire after a third as many updates as before.
Recent generated keys can still take half of the share, and those of release 0.9.0 have no prefix.
