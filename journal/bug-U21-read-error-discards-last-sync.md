# U21: a read error at start-up discarded the last confirmed sync

**Found by** the developer of the fix of M33 (model-labelled), by reading. Shown with the store's tests, not on real processes.

**Symptom.** After a crash, one unreadable sector in the messages of the last block made the start truncate that block, with its votes and deliveries.

**Cause.** The filler for the sector changed the block's fingerprint, as the stale bytes of a torn write do.

**Fix.** A fingerprint that includes filler shows nothing. The start fails and names the sector, unless the journal proves that the block was synced.

**Rejected**, by reasoning. Keeping the block replaces the journal's intact copies of confirmed messages if it is torn after all.

**Test.** `read_error_in_the_last_block_does_not_discard_it_as_torn`.

**Cost.** If that sector stays bad, the operator must replace it with zeros before the node starts.
