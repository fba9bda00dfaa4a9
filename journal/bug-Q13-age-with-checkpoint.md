# Q13: an age in a filter lost records between two runs

**Found by** a tester of the clients (model-labelled).

**Symptom.** `subscribe --since 3s --checkpoint FILE` never printed a closure that was published while it was stopped for 4 s.

**Cause.** Each start resolved the age again, and the checkpoint advanced past what the moved filter skipped.

**Fix.** The combination is refused. Storing the resolved time would change the file format, and would freeze an `--until` that is meant to move.

**Test.** `age_is_refused_with_a_checkpoint`.

**Cost.** Such commands need an absolute time.
