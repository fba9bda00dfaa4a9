# N30: one hanging read of a failed update blocked the other queue operations

**Found by** a tester of the node (model-labelled), on real processes. The fix of [N26](bug-N26-hanging-file-blocks-requests.md) caused it, and release 0.4.0 does not have it.

**Symptom.** Two queued updates had failed, and the file of one hung. A client requested it and disconnected. The node reported `cut_off` although new updates got 201, and the retry of the other update got no response.
Nothing was lost or reordered.

**Cause.** The outbox pool has one thread, and `read_queued_payload` used it, under `queue_lock`. A `DELETE` read the file in the same way.

**Fix.** Both requests read the file in a pool of their own, without `queue_lock`, and then check that the update is still the queue's entry. One file takes at most one thread, however often it is requested.

**Rejected.** Reading in the log pool: repeated requests would take all of its threads, and hanging reads of the log would block the queue.

**Test.** `blocked_read_of_a_failed_update_delays_no_other_update` replaces the file with a FIFO. It asserts what the expected-failure test did, and also the state `ready` and a `GET` and `DELETE` of another update.

**Cost.** Up to four more threads. Four hanging files exhaust the pool, and the node then reports `cut_off`, as it does for the log. The hanging update itself cannot be deleted until its read ends.
