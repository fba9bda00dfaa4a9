# U62: a node that recovered from a backup confirmed an expired key

**Found by** a tester (model-labelled), on real processes. Releases 0.4.0 and 0.5.0 have it.

**Symptom.** A backup was restored after the age limit. While the node was `recovering`, an update that repeated a key and content of the backup got 201 with the old id, and was never sent.
The retry of a later use of another key got 422.

**Cause.** A backup's keys [expire by their timestamps](bug-U31-restore-revives-expired-keys.md) only once the node has found a later message of its own. Before that, it gave final answers from them.
A pending message of the backup had the same effect: the new update counted as its retry.

**Fix.** A recovering node does not match a request with a saved or pending update whose timestamp is more than the age limit before it. It answers 503. At first it also queued such a request, which caused [U67](bug-U67-request-with-expired-key-is-queued.md), and it missed a backup's queued updates: [U66](bug-U66-queued-update-of-a-backup-matches-a-new-one.md).
The check is in `Engine::find_same_update`, so it also covers the signer's removal of queued retries, and DELETE.

**Tests.** `recovering_node_does_not_confirm_an_expired_key_of_its_backup` and `recovering_node_does_not_take_an_update_for_an_expired_pending_one_of_its_backup` failed before the fix.
`recovering_node_confirms_a_retry_within_the_age_limit` and `retry_after_an_outage_beyond_the_age_limit_is_the_same_update` show what must not change.

**Cost.** After an ordinary restart, a retry that follows its original by more than the age limit waits for the end of the recovery. A request to a recovering node takes one more key lookup.

**Changed test.** The pending message of `own_message_restored_from_peers_is_not_reported_as_pending` had the timestamp 0, so its retry was beyond the age limit. It now has the present time, with the same assertions.
