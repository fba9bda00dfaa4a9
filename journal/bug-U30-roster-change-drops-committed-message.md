# U30: saved updates arrived `late` after a disk loss and a roster change

**Found by** a tester of the core (model-labelled), on real processes.

**Symptom.** A sender alone had delivered three updates, and lost its disk. The roster changed. It recovered while too few members voted, fetched the three messages, and accepted a newer update.
A returning node delivered that one first, and marked the saved ones `late`.

**Cause.** The recovery ends once the committed messages are stored, and leaves the order to the outbox. The outbox kept only what can be echoed, which excludes every slot of an older roster version,
and a message that a peer supplied gets no copy. Its ready votes still delivered it later.

**Fix.** `publisher/committed.rs` keeps a message that has an honest commit vote and can get no copy, with its ancestors. The next update follows it.
Revocations can leave such a message with too few ready votes, so it is given up after 10 minutes in which a quorum votes and no own message is delivered.

**Rejected.** A longer recovery misses a roster change that comes after it. Copies would let a new key sign what a stolen one has signed ([R5](bug-R5-new-key-signs-forged-message.md)).

**Test.** `next_update_follows_a_committed_one_after_a_disk_loss_and_a_roster_change` changes the roster during the recovery, after it, and after the next update, and has one outage of over 10 minutes.
All four cases failed without the fix. The tester's script showed the bug with release 0.4.0, and not in two runs with the fix.

**Cost.** If the members that were ready for such a message are revoked, its sender's updates wait for 10 minutes. No format changes.
The saved update is still `late` if for that long a quorum answers the sender while its members cannot reach each other; `known_issue_u30_next_update_bypasses_a_saved_one_that_a_quorum_leaves_undecided` shows it. Without the timeout, liars could block the sender for good.
