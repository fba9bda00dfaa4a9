# U15: a node with a queued update could not start on a full disk

**Found by** a tester of the fix for U4 (model-labelled), of which it was a regression.

**Symptom.** The start failed with "cannot open the outbox", so the node served no reads.

**Cause.** The start wrote `outbox/baseline`, and its error was fatal.

**Fix.** The start creates no file in `outbox/`, because [the log](outdated-updates.md) now has that state. If its removals or syncs there fail, that is a storage failure, and the node serves reads.
The start still fails if it cannot rename an unreadable file or remove the older of two files with one key, because it would otherwise report a state that is not on disk. Neither writes data.

**Test.** `node_with_a_queued_update_starts_on_a_full_disk`.

**Cost.** None beyond log format 4.
