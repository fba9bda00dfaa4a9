# N26: four hanging reads blocked requests that need no file

**Found by** a tester of the operator's tools (model-labelled), on real processes. Release 0.4.0 has it too.

**Symptom.** After four reads of one hanging segment, a revocation, a compressed publish and the lookup of a new update all timed out. The node reported `ready` with no problem.

**Cause.** One pool of four threads read the log, wrote the outbox and the roster backup, decompressed bodies and checked rosters. Every lookup used it, and the health did not watch it.

**Fix.** Reads of the log may take four threads and the outbox one (`driver/file_pool.rs`). Two more remain for the roster backup and for work that needs no file.
A request waits for its thread as a task, so its disconnection leaves nothing queued. A lookup first tries memory, and no index file is searched for an outbox id.
One operation that hangs for 5 s raises `disk_stalled`. If every thread of a pool hangs, the node is also `cut_off`, so that its clients move to another.

**Rejected.** More threads, or a limit per file: any number can hang, and a read does not know its files in advance. Reporting `cut_off` for one hanging read: the other threads still serve every intact file.

**Tests.** `blocked_reads_of_old_records_do_not_delay_requests_that_need_no_log_file`, `blocked_reads_of_old_records_do_not_delay_the_queue`,
`blocked_reads_of_old_records_are_reported_until_they_end`, `blocked_write_in_the_outbox_is_reported_until_it_ends`.

**Cost.** Up to three more threads, and the HTTP thread encodes a recent message itself. While four reads hang, `/readyz` fails although publishing works,
and pages, resumed streams and lookups of old, pending or unknown message ids still wait.
