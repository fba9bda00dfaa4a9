# R18: a failover repeats stranded updates that were signed again (open)

**Found by** a tester of the roster fixes (model-labelled), on real processes. It follows from the fix of [R7](bug-R7-stranded-history.md), without which those updates never spread and their sender was blocked.

**Symptom.** A client that read the originals at one of their few holders resumes elsewhere. It waits 20 s, and gets the copies as records. Later connections with that checkpoint wait 20 s too.

**Cause.** A checkpoint names slots. A node that never delivers the originals cannot know which updates they carried.

**Not fixed.** Only reasoned, not built: skipping the wait when the checkpoint also names a later, delivered chain would repeat updates at ordinary roster changes, where the client may have read more originals than copies.
A fix needs copies that name their originals, which is a new message format.

**Test.** `known_issue_r18_failover_repeats_an_update_whose_original_never_spreads`.
