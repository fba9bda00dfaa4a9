# M32: read errors of 3 s made a node deliver an update twice

**Found by** a tester of the storage layer (model-labelled), on real processes. Release 0.3.0 has it too.

**Symptom.** A sender signed an update again after its key had expired. A node that retained the first copy, and could not read it for 3 s, logged both as records.

**Cause.** The engine took a failed read for damage. Once all peers had refused the first copy, the check for a second copy treated it as absent. The check for the mark `late` did so at once.

**Fix.** A background lookup that fails has its own result, and the engine repeats it at each stall check. The timeout of M27 applies only to bytes that were read and are wrong.

**Rejected**, by reasoning. Waiting for M27's 60 s, as the finder proposed, repeats the update after a longer outage.

**Test.** `read_error_in_the_first_copy_does_not_make_the_second_a_record`.

**Cost.** If the first use of a reused key is in a permanently bad sector and no peer has it, that sender waits at this node, which reports lag, until the record is pruned or the operator replaces the sector with zeros.
