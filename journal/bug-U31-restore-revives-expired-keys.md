# U31 (partly fixed): a restored backup revives expired keys

**Found by** two testers (model-labelled), of the operator's tools and of the fixes of release 0.4.0, on real processes.

**Symptom.** After the restore of a backup that was older than the age limit, an update that repeated a key of the backup got 201 with the old id and reached nobody.
If the key had been used again since, the newer update's outbox id gave 404, its retry 422, and a reply to it could cite the older one.

**Cause.** A backup holds the log's clock, so its keys were as young as at the backup. A client's key also took precedence over every fetched one.

**Fix.** A fetched key that was written more than the age limit after a client's key takes precedence. When the log gets an own message that it has not signed, it also saves a marker among its keys. The earlier keys
then expire by their timestamps too, like [fetched ones](bug-U27-disk-loss-restarts-key-lifetime.md). A timestamp in the future counts for nothing, so a stolen signing key cannot expire a key early.
If the member has published nothing since the backup, the restore looks like an outage, and stopped time does not count.

**Rejected.** The record of [outdated updates](outdated-updates.md) misses the snapshot of a running node, whose later messages continue its incarnation.

**Still open.** If the age limit was raised as well, a key of the backup can look unexpired and hide its later use. Letting every fetched key win would give a stolen signing key that power without any restore.
The keys in a backup of release 0.4.0 or earlier have no timestamps, so they behave as before.

**Tests.** `restored_backup_revives_no_expired_key` failed before the fix, and `restored_snapshot_of_a_running_node_revives_no_expired_key` covers the marker.
`known_issue_u31_key_of_a_backup_hides_its_later_use_under_a_raised_age_limit` shows the rest.
