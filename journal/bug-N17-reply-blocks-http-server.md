# N17: one reply stopped the HTTP server while the disk hung

**Found by** two testers, of the clients and of the storage layer (model-labelled), on real processes.

**Symptom.** `/readyz`, `/v1/status`, `/metrics` and all heartbeats stopped until a read returned.

**Cause.** A publish looked its links up in old segments on the server's only thread.

**Fix.** That lookup runs on the threads for reads, for queued updates too. Reads at the end of the log stay on the server's thread: a hanging disk adds no records there.

**Test.** `reply_that_waits_for_a_blocked_read_does_not_block_the_server`.

**Cost.** A publish with links changes threads once more, and can wait behind four reads of old records.
