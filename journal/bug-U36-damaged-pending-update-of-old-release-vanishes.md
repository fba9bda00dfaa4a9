# U36: a damaged pending update of release 0.1.0 or 0.2.0 vanished at the upgrade

**Found by** a tester of the operator's tools (model-labelled), on real processes.

**Symptom.** One bit of a pending update flipped. After the upgrade it was neither sent nor `failed`, and its ids gave 404.

**Cause.** A failure is stored under the update's idempotency key. Log formats 1 and 2 have that key only in the message, so the update was retired without a failure.

**Fix.** The start reads the key from the header, which has its own checksum. If that is damaged too, the update fails under a key derived from its message id.

**A bug in the fix.** The first version also failed the second copy of the message, whose id is inverted, and that failure replaced the real one. The test showed it.

**Test.** `damaged_pending_update_of_release_0_2_0_fails`.

**Cost.** Without a header, only the message id finds the failure, and a retry does not remove it. If both copies lack their header and the message has no vote, the outbox lists both.
