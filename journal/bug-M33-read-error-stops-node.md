# M33: read errors of 2 s took a node off the network

**Found by** a tester of the storage layer (model-labelled), on real processes. Release 0.3.0 has it too.

**Symptom.** One GET during 2 s of `EIO` left the node `cut_off` until a restart, with the advice to empty its intact directory. So did one failed read of a `*.keys` file.

**Cause.** The block reader reported unreadable sectors as damage, and every error of an index rebuild, a key merge, pruning, a repair or a lookup failed the store.

**Fix.** `StoreError::Unreadable` is distinct from damage, and each kind of reader handles it in one place:

| Reader | After a read error |
|---|---|
| A client | 503 `damaged`; a stream waits. |
| A background lookup | It is repeated (M32). |
| The disk thread | The step is postponed to the next maintenance pass. Syncs go on. |
| The engine's direct reads | They are repeated every 500 ms, as if the read hung. A shutdown ends the wait and fails the store first, so that nothing follows from a missing answer. |
| Start-up | It refuses, and names the read error. |

**Rejected**, by reasoning. Returning errors from the engine's direct reads needs a retry path at some 25 call sites in the publisher. Blocking the disk thread stops confirmations for an old file.

**Tests.** `outage_fails_client_reads_and_lookups_but_not_the_store`, `reads_of_the_engine_wait_for_the_end_of_an_outage_or_a_shutdown`, `key_merge_is_repeated_after_read_errors`.

**Cost.** A publish that needs an unreadable key file stalls the engine until the read succeeds; health reports `engine_stalled`. A node can exceed its size limit while pruning is postponed.

**Left.** A read error in the one-time copy of an archive of format 1 fails the start. For a transient error that is the documented behavior, and for a bad sector it is
[M39](bug-M39-bad-archive-sector-prevents-upgrade.md). An unreadable checkpoint omits a stream's progress line: [Q33](bug-Q33-unreadable-checkpoint-gives-false-410.md).
