# M39: one unreadable sector in an archive of format 1 prevented the upgrade

**Found by** the developer of the fix of M33 (model-labelled), by reading. Shown with the store's tests, not on real processes.

**Symptom.** Every start of a directory of release 0.1.0 failed with "storage I/O failed", although the second copy of the archive's block was readable. That breaks the promise
on storage faults. With zeros in place of that sector, the start succeeds.

**Cause.** `close_segment` copied the archive with a plain read, which uses neither the second copy nor the patches. The copy belongs to the first start after the upgrade, so it stops no running node.

**Fix.** The copy is read with patches and filler, as the block reader does. It replaces the archive only if all its blocks can be read: with filler alone, a read error
in both copies during that moment would destroy an intact archive. The start then fails with the read error, and the next one tries again.

**Tests.** `one_unreadable_sector_in_an_archive_of_format_1_does_not_prevent_the_upgrade` uses sectors of 512 bytes, because the archive of its fixture fits in one of 4 KiB.
`read_errors_during_the_upgrade_do_not_damage_an_archive_of_format_1` covers the check of the copy.

**Cost.** The first start after the upgrade reads the archive once more.
