# N17: one reply stopped the HTTP server while the disk hung

**Found by** two testers, of the clients and of the storage layer (model-labelled), on real processes.

**Symptom.** `/readyz`, `/v1/status`, `/metrics` and all heartbeats stopped until a read returned.

**Cause.** A publish looked its links up in old segments on the server's only thread.

**Fix.** That lookup runs on the threads for reads, for queued updates too. The first version left reads near the end of the log on the server's thread, and a tester (model-labelled) froze it with a
subscriber that was 250 records behind. They then stayed there only if their messages were in memory (`slow_subscriber_that_waits_for_a_blocked_read_does_not_block_the_server`).
Another tester (model-labelled) showed that the first streams of a process also read old indexes there, to list the aliases
(`first_stream_at_the_end_of_an_old_log_reads_no_file_on_the_server_thread`).

The same tester then froze it with a reply that cites an old alias.

**Fix of the mechanism.** Each of those fixes predicted whether a read needs a file, and each prediction missed a case. Now the store refuses every file operation on the server's
thread (`nonblocking.rs`). A stream at the end of the log tries its read there, and repeats it on the pool if it was refused. A refusal marks nothing as damaged.
Streams at the same position share that read, so that they do not all occupy the pool. Any other read on that thread would answer 503 instead of blocking.

Debug builds assert at every file operation that the thread holds none of the locks that the server takes. The only cases were read locks of the disk thread, in the scrub and in the copy of an old
message. They block no reader, because no other thread takes the write lock, and are exempt.

**Rejected.** Sending every read to the pool: four hanging reads of old records would stop the live streams, and each delivery would cost two more thread switches.

**Tests.** `reply_that_waits_for_a_blocked_read_does_not_block_the_server`, `reply_to_an_old_alias_reads_no_file_on_the_server_thread`, `read_from_memory_touches_no_file_and_reports_no_damage`.

**Cost.** A reply to an old message can wait behind four reads of old records, for as long as those hang. The first version made every reply wait, as a tester (model-labelled) showed;
links in the memory index now need no thread (`blocked_reads_of_old_records_do_not_delay_a_reply_to_a_new_one`).
A stream that needs a file encodes part of its chunk twice.
