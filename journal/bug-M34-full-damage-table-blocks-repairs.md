# M34: with a member offline, 4,096 damaged records stopped every other repair

**Found by** a tester of the storage layer (model-labelled), on real processes. The fix of M24 was incomplete.

**Symptom.** After the scrub had found a zeroed extent that no peer retained, a damaged recent update that all peers held stayed `damaged`.

**Cause.** A message gave up its room in the bounded tables only when every member had answered.

**Fix.** It also does after the 60 s of M27, and is still searched for. The store's bound now applies only to the scrub, so damage that a read or a delivery waits for is reported at once.
Only such damage joins the queue of pulls; the scrub's findings go to the search among all members. The scrub also clears a message that it can read again.

**Tried.** With the tables fixed alone, the finder's script still failed after 80 s: the update waited in the queue of pulls behind the 4,096 others.

**Tests.** `damage_that_waits_for_an_offline_member_does_not_block_other_repairs`, `overdue_messages_do_not_count_toward_the_limit`.

**Cost.** The tables grow with the damage that has been found, as for M24. While the engine's table has 16,384 messages that are younger than 60 s, further ones wait for the next read.
