# U66: a queued update of a backup matched a new one with its expired key

**Found by** a tester of the fix of [U62](bug-U62-recovering-node-confirms-expired-key.md) (model-labelled), on real processes. Release 0.5.0 has it.

**Symptom.** A backup with a queued update was restored after the age limit. During the recovery, a new update with that key and content got 202 `queued`, then read `saved` with the old id, and was never sent.
With other content it got 422 `key_reused`.

**Cause.** `Outbox::enqueue` matched any waiting file with the key, whatever its timestamp. The signer then compared the file by its old timestamp, and found the old message.

**Fix.** If the waiting file is from an earlier process and older than the age limit, the request gets the error that keeps the file waiting: 503 during a recovery.
The check does not depend on the node's state, because a file can also wait at a ready node. It does not trust the file's creation time, which a volume snapshot keeps.

**Test.** `queued_update_of_an_earlier_process_matches_no_request_beyond_the_age_limit` got 202 before the fix. No test covers a file that waits at a ready node.

**Cost.** After an ordinary restart, the retry of an update that has been queued for longer than the age limit gets an error, although that update is still sent. A lookup by its outbox id shows that.

**Real processes.** With equal and with other content, the request got 503, and its repetition at the ready node was delivered as a new update, in one run each. The tester's script was extended by that repetition.
