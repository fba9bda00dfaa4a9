# E6: One misspelled filter made a checkpoint unusable

**Found by** a tester of release 0.9.0 (model-labelled). A run with `--sender node-000` got 400 and read nothing. Every later run without that filter then failed.

**Cause.** `narrow_filter` both checks and records a filter. The command line and Python called it for its check, before any node had accepted the filter, and saved the result.

**Fix.** They call `check_filter`. A checkpoint gets its filter with the first stream that a node accepts, or with `--confirmations` before its first confirmed advance, because a liar accepts any filter.

The first version also dropped the filter of `--last N`, whose start passes other records. An existing test caught that.

**Test.** `test_filter_that_the_node_refuses_is_not_stored`.
