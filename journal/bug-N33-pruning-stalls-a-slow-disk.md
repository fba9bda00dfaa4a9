# N33: pruning one segment stopped all deliveries on a slow disk

**Found by** a tester of the operator's tools (model-labelled), on real processes. The fix of [U7](bug-U7-update-identity.md) caused it, so release 0.5.0 has it.

**Symptom.** With 2 ms per read, pruning a segment of 5,000 messages delayed deliveries by 11.9 s (release 0.4.0: 1.9 s), and the node was `cut_off` with `disk_stalled`.

**Cause.** The disk thread read the header of every delivery that it remembers, and of every sender's last one, in one step. No sync ran meanwhile.

**Fix.** A scan reads those headers and resolves their links in steps of about 28 reads between the syncs. Pruning by age waits for it. Pruning by size must not wait, so the scan starts two segments before the limit.
The scan is a cache in memory: pruning reads what it lacks, and writes the same records as before.

**Rejected, on paper.** Reading the segment in large ranges: 128 MiB stall a disk with little bandwidth instead. Storing the digests in the table: a format change.

**Tests.** `pruning_by_age_reads_the_headers_in_bounded_steps` and `pruning_by_size_reads_the_headers_in_bounded_steps`.
The simulator and the store's tests run maintenance at intervals, so they now finish the scan after each pass, as the disk thread does.

**Cost.** Pruning by age is later by the time of the scan. The digests of one segment stay in memory until it is pruned, and the selection is computed twice.

**Still open.** If a node reaches its size limit before the scan ends, because it starts at that limit or writes two segments in that time, the syncs wait for the remaining reads.
With 5 ms per read, a limit of 64 MiB and a burst of 6,000 messages, the lag was still 10.4 s. That disk reads fewer headers per second than arrive, so only a table with the digests would avoid it.
`known_issue_n33_writes_that_overtake_the_scan_wait_for_its_remaining_reads` shows it.

## Closed

[Log format 6](log-format-6.md) remembers no pruned update, so pruning reads only a segment's table. Test: `pruning_reads_no_message`, in place of the expected failure.
