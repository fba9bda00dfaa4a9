# Q10: a filtered subscriber that stopped at a record got a false 410

**Found by** a tester of the clients (model-labelled).

**Symptom.** Repeated runs of `subscribe --content-type TYPE --limit 1` failed from the first pruning on, although they had missed nothing.

**Cause.** A stream reported its skipped messages only at the end of the log.

**Fix.** Before its first record from a later segment, it reports the frontier that the segment starts with. Retention prunes whole segments, so that
suffices. A report before every record would need a scan of all skipped entries.

**Test.** `filtered_checkpoint_outlives_retention_if_its_client_stops_at_each_record`.

**Cost.** During a filtered replay, about 45 bytes per changed incarnation for each segment with a match.
