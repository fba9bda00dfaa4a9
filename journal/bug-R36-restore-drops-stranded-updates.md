# R36: a restore during the copies of stranded updates left them unsent

**Found by** a tester of the core (model-labelled), on real processes. **Fixed.** Release 0.4.0 has it too.

**Symptom.** A sender saved one update, restarted, and saved two more. A roster change revoked the other holders, and the sender signed copies of the last two, which waited for their stranded `prev`.
It was then restored from a backup with all three, and a client published a fourth. The other members got only the first and the fourth, without a gap, and the sender reported all four as saved.

**Cause.** The restored node fetched the two copies into its outbox, and checked their `prev`. The bypass of that `prev` signs again the stranded messages up to it and the clients' pending ones.
The fetched copies were neither, so the fourth update followed the copy of the first, and nothing checked the other two again.

**Fix.** If a dependency is stranded while the outbox has a fetched copy of a saved update, the sender drops the fetched messages instead of bypassing. Its clients' updates then follow the end of the saved ones,
and the ordinary check starts there. It needs no stored state.

**Rejected.** Signing the fetched copies again, as the tester proposed. Peers may have supplied only the first ones, so the rest would still be lost. It would also be a second place that
must tell a client's message from one of a [stolen key](stolen-key.md). With the fix, no message that a peer supplied is signed.

**Test.** `stranded_updates_spread_after_a_restore_during_their_copies`, with both copies or only the first at the peers. Without the fix, it failed in the four cases that publish while the fetched copies are pending.

**Cost.** In this situation, the updates wait for one more check of 10 to 15 s. No format changes.
