# E9: A batch could not continue after a deleted line

**Found by** a tester of the fix for O1 (model-labelled). A node now refuses the retry of a deleted update. `nuhaven batch` stopped there, and the command that it advised stopped there again.

**Cause.** The command treated every refusal as one that a correction or a retry removes.

**Fix.** A deleted line is settled, so the command warns, prints `deleted` and continues. For any other permanent refusal, it advises an empty line, which keeps the line numbers and thus the keys.

**Test.** `batch_continues_after_a_line_that_was_deleted_from_the_outbox`, and the tester's case with real nodes.
