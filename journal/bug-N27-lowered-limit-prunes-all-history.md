# N27: lowering the size limit pruned the whole history

**Found by** a tester of the order fixes (model-labelled), on real processes. Log format 5 caused the part that is fixed.

**Symptom.** A node with 96 MiB restarted with 16 MiB and kept none of its 1,120 records. Release 0.4.0 kept 214.

**Cause.** The snapshot of remembered updates had the size for the old limit, and counted against the new one. Only later maintenance replaced it.

**Fix.** A start that prunes replaces an outdated snapshot as soon as it has freed the space for that, which a full disk may lack before.

**Test.** `lowered_limit_replaces_the_snapshot_instead_of_pruning_every_delivery` runs on a full disk, and keeps 7 deliveries without the fix.

**The fix was incomplete.** A tester of it (model-labelled) lost a history of 4.6 MiB in the same way, because only the pruning of a segment trimmed the remembered updates. The start now trims
them first. That script keeps all 200 records, and `lowered_limit_prunes_no_delivery_for_the_updates_that_it_forgets` fails without the change.

**Open.** The first tester's data still keeps nothing at 16 MiB. The snapshot is now replaced, but the old segments have 6.9 MB each, and a file is deleted only once the deliveries
of its messages, some of which are in the next segment, are pruned too. The last deliveries thus need two files. With the new format's snapshot and the room for its successor, those
exceed the limit by 0.5 MB. Keeping part of a segment would need its deliveries to be moved (see M45). Test: `known_issue_n27_limit_near_the_old_segment_size_prunes_every_delivery`.

**A failed attempt.** The size limit no longer pruned the last segment with deliveries if that was over twice the present segment size. The test then kept 241 of 990 deliveries, but in 8.5 MB with a limit of 4 MiB,
which defeats the remedy for a full disk. The next delivery pruned them all anyway, and `a_burst_beyond_max_bytes_is_readable_by_a_follower_that_has_read_nothing` failed. It was dropped.
Files are deleted whole, so a log that keeps a delivery of a file larger than the limit exceeds the limit. A fix needs a record that prunes part of a segment, and a way to free part of a file: a new log format, which was not built.

**Six segments are not always enough.** Another tester (model-labelled) lowered 48 MiB to 18, which is six of the old segments, and kept nothing. That data was not traced.
On an in-memory disk, the same change kept part of the history in all 36 cases with up to 3 MB of undelivered messages, and nothing in 5 of 12 with 5 MB, which retention cannot remove.
`known_issue_n27_limit_of_six_old_segments_prunes_every_delivery_beside_undelivered_messages` is one of those.

## Closed

The old segment now stays in the [working space](working-space.md) until later ones have replaced its history. On a disk without room it is still pruned, as the remedy for a full disk requires.
Test: `lowered_limit_keeps_the_newest_history_whatever_the_size_of_the_old_segments`, in place of both expected failures.
