# N33: pruning one segment stopped all deliveries on a slow disk

**Found by** a tester of the operator's tools (model-labelled), on real processes. The fix of [U7](bug-U7-update-identity.md) caused it, so release 0.5.0 has it.

**Symptom.** With 2 ms per read, pruning a segment of 5,000 messages delayed deliveries by 11.9 s (release 0.4.0: 1.9 s), and the node was `cut_off` with `disk_stalled`.

**Cause.** The disk thread read the header of every delivery that it remembers, and of every sender's last one, in one step. No sync ran meanwhile.

**Fix.** A scan reads those headers and resolves their links in steps of about 28 reads between the syncs. Pruning by age waits for it. Pruning by size must not wait, so the scan starts two segments before the limit.
The scan is a cache in memory: pruning reads what it lacks, and writes the same records as before.

**Rejected, on paper.** Reading the segment in large ranges: 128 MiB stall a disk with little bandwidth instead. Storing the digests in the table: a format change.

**Tests.** `pruning_by_age_reads_the_headers_in_bounded_steps` and `pruning_by_size_reads_the_headers_in_bounded_steps`.
`lowered_limit_prunes_no_delivery_for_the_updates_that_it_forgets` now runs 60 maintenance steps instead of 8 to reach its precondition. Its assertions are unchanged.

**Cost.** Pruning by age is later by the time of the scan. The digests of one segment stay in memory until it is pruned, and the selection is computed twice.
If a node reaches its size limit before the scan ends, because it starts at that limit or writes two segments in that time, the syncs wait for the remaining reads.
