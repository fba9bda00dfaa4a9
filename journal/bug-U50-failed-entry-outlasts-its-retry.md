# U50: a failed queued update hid its saved retry

**Found by** a tester of the clients and a tester of the operator's tools (model-labelled), on real processes. Releases 0.4.0 and 0.5.0 have it.

**Symptom.** A retry got 201, but its outbox id read `failed`, a reply to it got 422, and a deletion got 409 or even 204. It took one of these:
- The update had failed with `key_reused`, and the retry came after that key's expiry.
- Its file was damaged, and the retry's client disconnected.
- A backup had the failed update, and the catch-up after the restore pruned the retry.

**Cause.** `find_retry_message` accepted only a retained message with exactly the entry's outbox id, and none after a key conflict. It could not tell the retry from an earlier update with the key.

**Fix.** It compares the timestamps: a later message with the key means that a client has published with the key again. A pruned message has its timestamp in its saved key.
An entry whose file is unreadable at the start takes the file's creation time.

**Limit.** An entry with a key conflict still needs a retained message with its outbox id. Otherwise a clock step back could silently remove an update that was never sent.

**Tests.** `retry_after_the_expiry_of_a_reused_key_replaces_the_failed_update`, `retry_replaces_a_damaged_file_that_outlasts_it` and `leftover_file_of_a_pruned_retry_does_not_read_failed` fail without the fix.
`damaged_file_stays_failed_if_only_an_earlier_update_has_its_key` guards the other direction.

**Cost.** One more key lookup per check of an entry whose key has a pruned message.
