# N13: the start deleted an unrelated file

**Found by** a tester of the clients (model-labelled).

**Symptom.** An operator's `20270109.snapshot` in the data directory was gone after a start.

**Cause.** A date is a valid number of eight hex digits, and recovery removed every snapshot that the log does not refer to.

**Fix.** Recovery keeps such a file if its number is beyond the next snapshot's and it starts with neither the magic number nor the zeros of a torn write.
The number alone does not suffice, because several snapshots can follow one checkpoint. A file of under 4 bytes, or with 4 leading zeros, is still removed.

**Test.** `start_keeps_a_file_that_is_named_like_a_future_snapshot`.

**Cost.** None.
