# R18: a failover repeats stranded updates that were signed again (open)

**Found by** a tester of the roster fixes (model-labelled), on real processes. It follows from the fix of [R7](bug-R7-stranded-history.md), without which those updates never spread and their sender was blocked.

**Symptom.** A client that read the originals at one of their few holders resumes elsewhere. It waits 20 s, and gets the copies as records. Later connections with that checkpoint wait 20 s too.

**Cause.** A checkpoint names slots. A node that never delivers the originals cannot know which updates they carried.

**Not fixed.** Only reasoned, not built: skipping the wait when the checkpoint also names a later, delivered chain would repeat updates at ordinary roster changes, where the client may have read more originals than copies.
Copies that name their originals were worked through as a new message format, and rejected:

- Released verifiers refuse a header of another version, and read every byte after the links as the content type. No signed field is free.
- The node that needs the claim has never seen the original, so it cannot check it. A hostile sender could name a slot with other content, and so hide an update from the clients of some nodes.

Skipping the wait once the checkpoint covers as many messages of the later chain as it has undelivered originals is exact for copies at a roster change. It is not for a retry after a disk loss,
which can have any index, so it would trade the wait for a repeat. What is left: the node could fetch the signed headers of the checkpoint's undelivered slots from their sender, and compare them.
That is exact only if checkpoints also name ids: a hostile sender can sign a second header for such a slot, and so hide an update from the client. It was not built.

**Test.** `known_issue_r18_failover_repeats_an_update_whose_original_never_spreads`.
