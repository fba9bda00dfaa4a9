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
Rewriting it with only its newest keys was not built, because a lowered limit is the remedy for a full disk.

Test: `lowered_limit_keeps_the_newest_keys_whatever_the_size_of_the_old_files`. A file that exceeds the working space of 256 MiB, about a million keys, is still deleted whole. The horizon then covers it.

## Open: updates without a key displace keys

The node stores a generated key for each, because an outbox id finds its update through that key. A retry with `first_attempt` gets `outcome_unknown`, and one without is a second update.

| Option, none built | Obstacle |
|---|---|
| Expire generated keys first | If clients' keys fill the share, the outbox id of an update that was just saved would be unknown. |
| Drop them with their messages, in the merges | The retained history of a small node has keys for a third of its share, so the stated count would still not hold. |
| Find such updates through the index of deliveries | The most promising. Generated keys need a recognizable form, and a queued reply must keep a pruned link. After a rollback, 0.9.0 would not know these outbox ids. |

A second reading (model-labelled) built none either. The third option forgets an outbox id with its message, so a client that follows a queued update would get 404 for a saved one, and might publish it again. That trades one duplicate for another.
Both the id and the key need a record in a finite share. It would also help only raw HTTP clients, because the shipped ones send a key with every update, and `first_attempt` with every retry.

Test: `known_issue_o3_updates_without_a_key_displace_the_keys_of_others`.
