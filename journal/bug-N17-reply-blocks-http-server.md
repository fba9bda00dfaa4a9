# N17: one reply stopped the HTTP server while the disk hung

**Found by** two testers, of the clients and of the storage layer (model-labelled), on real processes.

**Symptom.** `/readyz`, `/v1/status`, `/metrics` and all heartbeats stopped until a read returned.

**Cause.** A publish looked its links up in old segments on the server's only thread.

**Fix.** That lookup runs on the threads for reads, for queued updates too. The first version left reads near the end of the log on the server's thread, and a tester (model-labelled) froze it with a
subscriber that was 250 records behind. They now stay there only if their messages are in memory (`slow_subscriber_that_waits_for_a_blocked_read_does_not_block_the_server`).
Another tester (model-labelled) showed that the first streams of a process also read old indexes there, to list the aliases
(`first_stream_at_the_end_of_an_old_log_reads_no_file_on_the_server_thread`).

**Open.** A new record that is an alias or cites one still reads an index on that thread, as the same tester showed: `known_issue_n17_reply_to_an_old_alias_reads_a_file_on_the_server_thread`.
Sending every possible alias to the pool was rejected by reasoning: false positives of the bitmap would make all streams read their shared chunk at once. Sharing that read was not built.

**Test.** `reply_that_waits_for_a_blocked_read_does_not_block_the_server`.

**Cost.** A reply to an old message can wait behind four reads of old records, for as long as those hang. The first version made every reply wait, as a tester (model-labelled) showed;
links in the memory index now need no thread (`blocked_reads_of_old_records_do_not_delay_a_reply_to_a_new_one`).
