# O7: after a failed write, the outbox was listed without its unsent updates

**Found by** a tester of the clients (model-labelled), on real processes of 0.9.0.

**Symptom.** A node with 200 queued updates and a full disk answered `GET /v1/outbox` with 200 and a count of 0. So did one whose DELETE had failed. A restart sent all of them.

**Cause.** The list omitted each entry whose latest state was not durable. That is right for a new update, and wrong for one that was signed, saved or removed only in memory.

**Fix.** The list waits for the last such change, and answers 503 `storage_failed` if that never becomes durable. Keeping a second, durable copy of the outbox in memory was not built.

**Test.** `deletion_on_a_full_disk_has_an_unknown_outcome_and_the_list_does_not_omit_its_update`.

**Cost.** Such a node lists its outbox only after its restart.

Three tests that interrupt each log operation listed the outbox after the fault. They now accept that error, and still compare every reported state after the restart.
