# M21: one unrepairable copy of an update blocked every read

**Found by** a tester of the storage layer (model-labelled), on real processes.

**Symptom.** The first copy of an update that was signed twice was damaged, and no peer had it. `GET /v1/deliveries` returned 7 of 221 records and ended with `damaged`, until the segment was pruned.

**Cause.** Only the read of a record itself turned unrepairable damage into a gap. The lookups that confirm an alias, resolve a cited id, count a page or compare a checkpoint kept waiting.

**Fix.** They share one read that treats such a message like a pruned one, so the log's mark decides. The intact second copy stays an alias: as a record, it could follow newer updates of its sender.

**Test.** `unrepairable_copy_is_one_gap_and_blocks_no_read`.

**Cost.** None.
