# U22: repairs in `*.patches` files could be lost

**Found by** the developer of the fix of M33 (model-labelled), by reading the fix of U20. Shown with the store's tests. No release has it.

**Symptom.** A repaired message became unreadable again, for good if its peers had pruned it since.

**Cause.** A failed read of the patch file counted as "no patch", so the repair of a neighbor overwrote the earlier one with filler. And patches applied only while the sector failed,
so the documented copy with `dd conv=noerror,sync` hid them.

**Fix.** A repair is postponed while the patch file is unreadable. A message that fails its checksum is read again with patches in place of zeroed sectors.

**Tests.** `read_error_in_a_patch_file_does_not_erase_an_earlier_repair`, `patches_apply_to_a_copy_with_zeros_in_place_of_the_bad_sector`.

**Cost.** A further read for each damaged message.
