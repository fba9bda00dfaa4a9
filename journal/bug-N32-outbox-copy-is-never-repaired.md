# N32: the node never repaired a damaged copy in `outbox/`

**Found by** a tester of the operator's tools (model-labelled), on real processes. Releases 0.4.0 and 0.5.0 have it.

**Symptom.** `storage verify` said that the node repairs the file, and said so again after a start.

**Cause.** Reads used the other copy, and nothing wrote the damaged one.

**Fix.** The start overwrites the damaged half with the intact one. It writes in place, because a new file would count as a restored copy. If that write fails, the node logs it and uses the intact half.

**Test.** `start_repairs_the_damaged_copy_of_a_queued_update`.

**Cost.** The start reads each file of `outbox/` twice.
