# Q33 (open): read errors in a segment checkpoint give a filtered subscriber a false 410

**Found by** the developer of the fix of M33 (model-labelled), by reading. Shown with nodes in one process.

**Symptom.** This is Q10 during read errors. A filtered client stopped at each record, while both copies of the segments' checkpoints were unreadable.
It got every record, and then 410 although it had missed none. That breaks the checkpoint promise, but skips nothing silently.

**Cause.** `list_segment_entries` takes an unreadable frontier for an empty one, so the stream omits the progress line before the record, and counts it as sent.

**Possible fix**, not tried. Let the stream wait, as it does for an unreadable record.

**Test.** `known_issue_q33_unreadable_segment_checkpoint_gives_a_filtered_client_a_false_410`.
