# U4: the node sent a queued update twice, or a deleted one

**Found by** the testers of the recorded history and of the operator's tools (model-labelled).

**Symptom.** After a restore, or a crash and a long outage, clients read "closed", "open again", "closed". A restore sent a deleted update. A queued
retry ignored an idempotency key of release 0.1.0.

**Cause.** The signer took "the retained log lacks this key" for "never signed". Queued files lacked the hash of the bare key.

**Fix.** A start first removes the files whose message the log has. A file from an earlier process is signed only if the recovery has found no own
message above the log's last one, and if the file has the creation time that is recorded in it. Otherwise it fails with `outcome_unknown`. The log's last
`seq` is written to `outbox/baseline` before the recovery changes it; a [log record](outdated-updates.md) has since replaced that file. Files carry the bare key hash.

**Tried and rejected.** Failing only after a gap in the own history misses a deleted update. Comparing timestamps trusts the clock. The log's last
incarnation cannot mark a finished comparison, because the engine may sign pending updates again before the signer has recorded the failures.

**A bug in the fix.** The first version read the frontier after the engine had moved it, so a plain restart failed every queued update of a node with
history. The scripts passed. The test with a fault at each write found it.

**Tests.** `deleted_update_is_not_sent_from_a_copied_backup`, `overtaken_update_is_not_sent_from_a_volume_snapshot`,
`queued_retry_finds_an_idempotency_key_of_release_0_1_0`, `queued_update_is_sent_after_a_restart_of_a_node_with_saved_updates`, and `outbox_crashes.rs`.

**Open.** After the restore of a file system snapshot with no own message since, the node and all peers are in the same state as after a restart. A
deleted update is then sent: `known_issue_u4_volume_snapshot_revives_a_deleted_update_if_nothing_was_published_since`. Only failing all queued updates
at every restart would prevent it. That was built and reverted: the deleted update failed, but so did 11 other outbox tests, among them `queued_updates_survive_a_restart_and_are_signed_in_order` and four that inject a fault at each operation. The test's snapshot changes the file's `ctime`, but a real one does not, so checking that would only pass the test. A trace at the peers
would need a message that clients do not see, such as an alias of a retained update, which the node may lack. It could not cover a node that stays cut off from the deletion to the restore. Files of release 0.2.0, and file systems without creation times, have this limit for copied backups too.

**Cost.** Outbox format 2. Queued updates that were never sent also fail after a restore, after a move to another file system, and after a second
restart during the recovery from a disk loss. A client must publish them again.
