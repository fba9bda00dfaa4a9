# Q33: read errors in a segment checkpoint gave a filtered subscriber a false 410

**Found by** the developer of the fix of M33 (model-labelled), by reading. Shown with nodes in one process.

**Symptom.** This is Q10 during read errors. A filtered client stopped at each record, while both copies of the segments' checkpoints were unreadable.
It got every record, and then 410 although it had missed none. That breaks the checkpoint promise, but skips nothing silently.

**Cause.** `list_segment_entries` took an unreadable frontier for an empty one, so the stream omitted the progress line before the record, and counted it as sent.

**Fix.** `read_segment_frontier` computes the frontier from the last readable checkpoint and the tables after it. If those are unreadable too, the stream waits before the record.

**Rejected.** Only waiting: a checkpoint that stays damaged would block the stream until its segment is pruned, although every record is readable.

**Test.** `unreadable_segment_checkpoint_gives_a_filtered_client_no_false_410`.

**Cost.** One table read for each consecutive segment with an unreadable checkpoint.
