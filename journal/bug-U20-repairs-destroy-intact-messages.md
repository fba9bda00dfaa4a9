# U20: after read errors, repairs destroyed intact saved updates

**Found by** a tester of the storage layer (model-labelled), on real processes. Release 0.2.0 has it too.

**Symptom.** Five idle nodes had read errors in bursts of 200 ms for 40 s. Afterwards 132 of 300 saved updates were gaps on all of them, although no byte had been wrong.

**Cause.** An unreadable sector accepts only a write of all its bytes, so a repair filled the rest with `0xff`. If the error was transient, that destroyed the neighbors.

**Fix.** A repair that covers only part of an unreadable sector goes to a sparse `*.patches` file, which reads consult when that sector fails. The sector itself is left alone.

**Rejected**, by reasoning. Retrying for minutes before the overwrite still destroys data after a longer outage. Waiting for the whole sector never ends if one neighbor is pruned
everywhere, and withholds the others.

**Tests.** `repairs_during_read_errors_overwrite_no_other_bytes`. `patches_outlast_a_restart_and_are_pruned_with_their_segment` guards the new file, and `any_unreadable_sector_is_repaired_after_a_start` is unchanged.

**Cost.** A new kind of file in log format 4, outside the size limit, with 4 KiB per patched sector. A bad sector stays bad until its file is pruned, so each read of it still waits for the disk, and `cp` fails on it.
