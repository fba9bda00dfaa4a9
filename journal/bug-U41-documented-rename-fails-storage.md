# U41: the documented remedy for an unreadable queued update failed the storage

**Found by** a tester of the operator's tools (model-labelled), on real processes, after the fix of U34.

**Symptom.** Renaming the unreadable file to `.damaged`, or removing it, put a running node into `storage_failed`. Before that, every publish got 503 while the status had no problem, and nothing named the file.

**Cause.** The node renames a missing file to `.damaged`, and took the failure of that rename for a failed write. The signer only logged its read error.

**Fix.** If the file is missing, the node syncs the operator's `.damaged` file, or creates one without content. If the original is put back, the `.damaged` file overrides it, and a deletion removes both.
The read error raises `outbox_stalled`, and the problem, its log line and the 503 name the file.

**Rejected.** Only ignoring the failed rename: a restart would forget the failed update, or send it if its file had returned.

**Tests.** `renaming_an_unreadable_file_fails_only_its_update`, `removing_an_unreadable_file_fails_only_its_update`, `read_error_names_the_queued_file_in_the_status_and_in_a_refusal`.

**Cost.** None in normal operation.
