# F4 and F5: `subscribe --checkpoint` lost records outside the stream

**Found by** a tester of deployments (model-labelled), on real processes.

## F4: the output file was overwritten

systemd's `StandardOutput=file:` opens a file at offset 0 without truncation, so each run overwrote records that the checkpoint contained.

The first plan was a seek before the first record. That misses the output of `--exec`, and diagnostics on a standard error that shares the descriptor, which a failing run prints without any record.
The command now sets `O_APPEND` as its first action. Test: `output_file_at_offset_0_keeps_its_records`.

## F5: a corrected filter skipped retained updates

A filtered stream advances the checkpoint past what it skips, and nothing recorded the filter.

| Option | Result |
|---|---|
| A warning | The updates are still skipped |
| A second file with the filter | It is not replaced atomically with the checkpoint, and users of the Rust client keep the bug |
| Require an equal filter | It refuses harmless changes, such as a later `--since` |
| A `filter` field in the checkpoint, which may only narrow | Chosen. Nodes ignore the field, so the file is still a valid request body |

A checkpoint of an earlier release has no filter, and adopts the next one. Test: `checkpoint_refuses_a_filter_that_selects_skipped_messages`.
