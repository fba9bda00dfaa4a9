# A stream that waited for a mark got 410 for records that its checkpoint covered

**Found by** `random_schedules_keep_every_promise` with seed 98, on 66008ceb.

**How it showed.** A subscriber got new `ancestors` marks from node 3, and resumed at node 0. 100 ms later it got 410, although it lacked no pruned record.

**Cause.** A stream waits at the first record that an unresolved mark may cover. Meanwhile, the age limit pruned that record. Only the start of a stream compared the pruned frontier with the checkpoint; later, any pruned cursor was an error.

**Fix.** A stream that has not passed its checkpoint repeats that comparison when its cursor is pruned. The records that it has sent while the mark was unresolved count as seen. If the client lacks none, it continues at the oldest retained record. Ranges below an unresolved mark wait as they do at the start.

**Tests.** `stream_that_waits_for_a_mark_skips_pruned_ancestors_and_no_pruned_fork`, and seed 98.

**Cost.** One read of the pruned frontier per pruned cursor, and two slots per chain that a stream sends while a mark is unresolved.

**Limit.** Records that a stream sends after its marks are resolved, or that its filter skips, do not count as seen. If retention then overtakes it, it gets 410, and a new request decides exactly.

## A race in a test of the same run

`test_retry_of_a_forgotten_key_publishes_nothing` read the last record of a log of 1 MiB. After a batch of 8,000 updates, the active segment takes 400 to 1,100 KiB without any record, so the node prunes all records 3 to 7 s later. Release 0.9.0 does so too.
The key used to expire before that. Since f1fdd032, key files are compacted first, and it expired after 8 to 24 s on a busy machine.

The test now compares the node's checkpoint with that after the batch, which counts pruned updates too. It fails if one update is published in between.
