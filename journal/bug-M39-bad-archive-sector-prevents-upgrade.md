# M39 (open): one unreadable sector in an archive of format 1 prevents the upgrade

**Found by** the developer of the fix of M33 (model-labelled), by reading. Shown with the store's tests, not on real processes.

**Symptom.** Every start of a directory of release 0.1.0 failed with "storage I/O failed", although the second copy of the archive's block was readable. That breaks the promise
on storage faults. With zeros in place of that sector, the start succeeds.

**Cause.** `close_segment` copies the archive with a plain read, which uses neither the second copy nor the patches. The copy belongs to the first start after the upgrade, so it stops no running node.

**Possible fix**, not tried. Read it with patches and filler, as the block reader does.

**Test.** `known_issue_m39_one_unreadable_sector_in_an_archive_of_format_1_prevents_the_upgrade`. It uses sectors of 512 bytes, because the archive of its fixture fits in one of 4 KiB.
