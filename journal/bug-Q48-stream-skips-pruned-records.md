# Q48: a stream without a cursor skipped pruned records silently

**Found by** a developer (model-labelled), on real processes, while reproducing [O5](bug-O5-two-fault-schedules.md).

**Symptom.** A client of `GET /v1/deliveries?follow=true&last=0` got a heartbeat, and then 466 of the next 580 records, without an error.

**Cause.** The start of a stream without a cursor [moves if it is pruned](bug-Q15-pruning-during-request.md). The rewrite of the stream in 9609c71a ended that at the first record, but no longer at the end of the log.

**Fix.** The start is fixed once the stream has reached the end of the log. Such a stream then ends with `pruned`.

**Test.** `stream_without_a_cursor_reports_records_that_are_pruned_after_its_first_heartbeat`.

**Cost.** None.
