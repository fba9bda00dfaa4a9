# R18: a failover repeats stranded updates that were signed again (partly open)

**Found by** a tester of the roster fixes (model-labelled), on real processes. It follows from the fix of [R7](bug-R7-stranded-history.md), without which those updates never spread and their sender was blocked.

**Symptom.** A client that read the originals at one of their few holders resumes elsewhere. It waits 20 s, and gets the copies as records. Later connections with that checkpoint wait 20 s too.

**Cause.** A checkpoint names slots. A node that never delivers the originals cannot know which updates they carried.

**Fix of the repeated wait.** A node remembers the entries for which a token's last stream has timed out, and that token's later streams do not wait for them. They then behave like the first one, had it stayed open.
Any client can name a slot that is yet to be used, so this covers only older roster versions, and no other token. It keeps at most 100 KiB per token, in memory. The first stream at each node, and after its restart, still waits.

**The repeat cannot be fixed at the node.** Compare two runs in which a client reads slot S at a holder, the holder crashes for good, and the client resumes at node N, which has delivered X in a later chain.

| Run | S holds | The sender | N must |
|---|---|---|---|
| 1 | The original of X | Is honest, and has signed X again | Send X as an alias |
| 2 | Another update | Is hostile, has also signed the original of X for S, and acts towards N as in run 1 | Send X as a record |

N gets the same packets and the same checkpoint in both, since a checkpoint has only the `seq` of S. So any rule either repeats X in run 1 or hides it in run 2, and waiting never ends.
A repeat is the lesser harm. Only a checkpoint with ids tells the runs apart, which no client that follows the released manual stores. That would be a new client protocol, and is not excluded.

**Other options**, reasoned and not built: skipping the wait when the checkpoint also names a later, delivered chain would repeat updates at ordinary roster changes, where the client may have read more originals than copies.
Copies that name their originals were worked through as a new message format, and rejected:

- Released verifiers refuse a header of another version, and read every byte after the links as the content type. No signed field is free.
- The node that needs the claim has never seen the original, so it cannot check it. A hostile sender could name a slot with other content, and so hide an update from the clients of some nodes.

Skipping the wait once the checkpoint covers as many messages of the later chain as it has undelivered originals is exact for copies at a roster change. It is not for a retry after a disk loss,
which can have any index, so it would trade the wait for a repeat. What is left: the node could fetch the signed headers of the checkpoint's undelivered slots from their sender, and compare them.
That is exact only if checkpoints also name ids: a hostile sender can sign a second header for such a slot, and so hide an update from the client. It was not built.

**Tests.** `only_the_first_stream_waits_for_a_stranded_entry`, `timeout_of_a_stream_ends_no_wait_of_another_token` and `every_stream_waits_for_an_entry_of_the_current_roster_version`.
For the repeat, `known_issue_r18_failover_repeats_an_update_whose_original_never_spreads`.
