# U58: a saved update read `pending` while its copy was undelivered

**Found by** a tester who checked a record of clients' requests (model-labelled), on real processes. Releases 0.4.0 and 0.5.0 have it.

**Symptom.** A sender signed a pending update again at a roster change, and then delivered the original. A retry got 201, but a publish that was already waiting, a lookup by the copy's id and `GET /v1/outbox` answered `pending`.

**Cause.** Only the lookup by key compared a pending message with the saved updates.

**Fix.** The other three compare it too. The copy is still sent, because other members may lack the original, and the status still counts it among the pending messages.

**Rejected, on paper.** Comparing every pending message in each listing: that is up to 16,384 key lookups in one job of the engine thread.

**Test.** `update_is_saved_once_its_original_is_delivered_although_its_copy_is_pending`, also after a restart.

**Cost.** The first listing after a restart or a roster change looks up the key of each pending message, 64 per job.
