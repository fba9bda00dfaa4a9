# N28: long searches on a slow disk made a healthy node `cut_off`

**Found by** a tester of the latest fixes (model-labelled), on real processes. The fix of N26 caused it, so no release has it.

**Symptom.** With 5 ms per read, one filtered page of 1,000 records raised `disk_stalled`. Four at once made the node `cut_off` and failed `/readyz`, although every read completed.

**Cause.** `FilePool` measured the time since the start of a job, and one job can read over 1,000 headers. The outbox's jobs, which read or remove up to 64 files, had the same fault.

**Fix.** The store's file systems and the outbox directory record the start of each file operation for their thread (`FileProgress`). The health measures from that time.

**Rejected.** Smaller jobs: any count of reads is too large for some disk. Recording in `CheckedFileSystem`: one `read_ranges` call there is many reads. Not watching the pools: that hides a hanging read again.

**Test.** `long_searches_on_a_slow_disk_are_not_reported_as_a_stall`. The tests of N26 still show that a hanging read is reported.

**Cost.** One clock read and one lock per file operation of a pool's thread. Slow searches that occupy every thread delay other reads of old records, and no problem reports that.
