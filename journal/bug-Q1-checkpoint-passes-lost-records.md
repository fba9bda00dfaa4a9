# Q1: a checkpoint passed records that the consumer never got

**Found by** a tester of the clients and a field test (model-labelled).

| Symptom | Cause | Fix |
|---|---|---|
| A reader on a Unix socket read 5 of 50 records and closed it. The next run printed none. | Only a FIFO was checked for unread bytes. Every other output counted a record once it was written. | A Unix stream socket is treated like a pipe, with `SIOCOUTQ`. Other sockets are refused, because an acknowledgement does not show that the reader has read. |
| After a failed `fdatasync` of the output file, the checkpoint was saved. | The save at exit synced again, and Linux reports a writeback error once. | A process saves nothing after a failed save. |
| After a full disk, the next run appended a record to a partial line. | Nothing removed or ended that line. | A failed write removes its own part. A run that finds a partial last line ends it first. |

A closed socket also has an empty queue, so `SO_ERROR` is read after the queue size: `ECONNRESET` means that bytes were discarded.

Truncating the file to its size at the last checkpoint would remove repeats too, but would destroy what other programs append to it.
A terminal stays allowed: its emulator reads everything at once, so waiting for it would show nothing more.

**Tests.** In `end_to_end/outputs.rs`: `records_that_a_unix_socket_discards_are_printed_by_the_next_run`, `checkpoint_is_refused_for_a_tcp_socket`,
`checkpoint_is_not_saved_after_one_failed_sync` and `no_record_is_appended_to_a_partial_line`.

**Cost.** With a checkpoint, a socket takes one wake-up per record and a file one write per record; neither was timed. A TCP socket needs `--exec`.
