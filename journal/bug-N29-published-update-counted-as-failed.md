# N29 (partly open): `failed_updates` counted an update that was published again

**Found by** a tester of the latest fixes (model-labelled), on real processes. The fix of N25 exposed it, so no release has the false problem.

**Symptom.** A client published a failed queued update again, and disconnected while it was pending. The update was saved, but the problem stayed, also after a restart. The outbox listed nothing, and a deletion got 409.
Once the message was pruned, the update read `failed` again, a reply to it got 422 and a deletion 204. Release 0.4.0 has that part too.

**Cause.** Only the request's task removed the failed update's file, after the outcome. A disconnection or a crash left it. Lookups hide such a file, but the count did not.

**Fix.** At each poll, the signer checks one failed update with the predicate of the lookups. If it was published again, the signer waits until that message is durable and removes the file.

**Rejected.** Filtering the count: every status snapshot would search for up to 4,096 keys on the engine thread, and the problem would return when the key expires.
Finishing the request's task after a disconnection: a crash would still leave the file.

**Test.** `failed_queued_update_is_removed_after_a_retry_whose_client_disconnects`. It also checks that the file outlasts the sync, and that another failed update stays.

**Cost.** Ten key lookups per second while a failed queued update exists. The count can be too high for about 0.1 s per failed update.

**Open.** [U50](bug-U50-failed-entry-outlasts-its-retry.md) recognizes a pruned retry by the timestamp in its saved key. Keys of release 0.4.0 have none, so such a file reads `failed` until it is deleted
(`known_issue_n29_leftover_file_of_a_pruned_retry_reads_failed`). Matching by the key alone could silently remove a failed update that is newer than the message.
