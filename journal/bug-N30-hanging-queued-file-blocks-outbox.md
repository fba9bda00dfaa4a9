# N30: one hanging read of a failed update blocks the other queue operations

**Found by** a tester of the node (model-labelled), on real processes. **Open.** The fix of [N26](bug-N26-hanging-file-blocks-requests.md) caused it, and release 0.4.0 does not have it.

**Symptom.** Two queued updates had failed, and the file of one hung. A client requested it and disconnected. The node reported `cut_off` although new updates got 201, and the retry of the other update got no response.
Nothing is lost or reordered.

**Cause.** The outbox pool has one thread, and `read_queued_payload` uses it. The retry then waits for that thread in `remove_failed_update`, while it holds `queue_lock`.

**Tried.** With that read in the log pool, the test's retry gets 201. The change was not kept, and by reading it is incomplete: `read_queued_payload` also holds `queue_lock` for as long as its client stays connected,
and repeated requests for the file would take every thread of the log pool.

**Test.** `known_issue_n30_blocked_read_of_a_failed_update_blocks_the_retry_of_another` replaces the file with a FIFO. A retry before the read gets 201, and one after it gets no response in 10 s.
