# U53: a renamed file outlasted its update

**Found by** a tester of the operator's tools (model-labelled), on real processes. Releases 0.4.0 and 0.5.0 have it.

**Symptom.** An operator renamed an unreadable file to `.damaged` during a recovery, and a client deleted the update. After a restart, it was listed as `failed` again.

**Cause.** Only the signer notices a rename, so the deletion removed only the old name.

**Fix.** A removal covers both names.

**Test.** `deletion_removes_a_file_that_an_operator_has_renamed`.

**Cost.** One more `unlink` per queued update.
