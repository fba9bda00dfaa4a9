# U31 (partly fixed): a restored backup revives expired keys

**Found by** two testers (model-labelled), of the operator's tools and of the fixes of release 0.4.0, on real processes.

**Symptom.** After the restore of a backup that was older than the age limit, an update that repeated a key of the backup got 201 with the old id and reached nobody.
If the key had been used again since, the newer update's outbox id gave 404, its retry 422, and a reply to it could cite the older one.

**Cause.** A backup holds the log's clock, so its keys were as young as at the backup. A client's key also took precedence over every fetched one.

**Fix.** A fetched key that was written more than the age limit after a client's key takes precedence. When the log gets an own message that it has not signed, it also saves a marker among its keys. The earlier keys
then expire by their timestamps too, like [fetched ones](bug-U27-disk-loss-restarts-key-lifetime.md). A timestamp in the future counts for nothing, so a stolen signing key cannot expire a key early.
If the member has published nothing since the backup, the restore looks like an outage, and stopped time does not count.

**Rejected.** The record of [outdated updates](outdated-updates.md) misses the snapshot of a running node, whose later messages continue its incarnation.

**Keys of release 0.4.0 or earlier** have no timestamps, so they behaved as before. The log now reads the timestamp from the key's message while it retains that.
On four real processes with a backup of release 0.4.0, release 0.5.0 gave 404 for the newer update's outbox id, and the old id for an expired key. With the fix it gave 200 and a new update.
Each lookup that finds such a key reads one message more.

**Still open, without a possible fix.**

- If the age limit was raised as well, a key of the backup can look unexpired and hide its later use. A node that restarts with that directory and that limit, and gets the later message from the holder of a stolen
  signing key, has the same input and must keep the client's key. Letting the later fetched key win was built: it passed both tests of U31, and failed `key_of_a_client_takes_precedence_over_forged_ones`.
- A key of release 0.4.0 whose message is pruned has no wall-clock time anywhere. Its incarnation number gives only a lower bound, which would expire valid keys.

**Tests.** `restored_backup_revives_no_expired_key` and `key_without_a_timestamp_expires_by_that_of_its_message` failed before their fixes, and `restored_snapshot_of_a_running_node_revives_no_expired_key` covers the marker.
The two tests `known_issue_u31_*` show the rest. The keys of `key_merge_is_repeated_after_read_errors` now have timestamps, because it compares whole keys.
