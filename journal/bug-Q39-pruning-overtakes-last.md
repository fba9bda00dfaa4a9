# Q39: `subscribe --last` failed if pruning overtook its start

**Found by** a tester of the clients (model-labelled), in 19 of 884 runs at a node at its size limit.

**Cause.** The command lists the last records, builds a checkpoint before them and then subscribes. Pruning of the first record during any of these steps gave a 410.

**Fix.** The listing starts again. Until the subscriber has returned a record, a 410 advances the checkpoint past the pruned records that precede the counted end. A pruned record after that end is still an error.

**Failed attempt.** Advancing the checkpoint once, after the listing, still failed in 4 of 153 runs, against 11 of 153 without it. The fix failed in 0 of 137 runs, against 6 of 137, run alternately.

**Test.** `last_starts_at_a_retained_record_if_pruning_overtakes_its_search`.

**Cost.** None.
