# N6 and N7: queued payloads were world-readable, and `storage verify` ignored them

**Found by** the testers of the guards and of the storage layer (model-labelled).

**Symptom.** In an existing data directory of mode 755, queued updates had mode 644. `storage verify` found no problem in a destroyed queued update.

**Cause.** The outbox creates its files outside the store, which sets the modes and runs the check.

**Fix.** The directory has mode 700, also after an upgrade, and new files have 600. The command checks both copies in each file.

**Tests.** `only_the_owner_can_read_queued_updates`, `publish_fails_if_its_queued_update_is_deleted_and_verify_reads_the_outbox`.

**Cost.** None.
