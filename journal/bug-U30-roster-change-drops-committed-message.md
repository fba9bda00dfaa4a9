# U30: saved updates arrived `late` after a disk loss and a roster change

**Found by** a tester of the core (model-labelled), on real processes.

**Symptom.** A sender alone had delivered three updates, and lost its disk. The roster changed. It recovered while too few members voted, fetched the three messages, and accepted a newer update.
A returning node delivered that one first, and marked the saved ones `late`.

**Cause.** The recovery ends once the committed messages are stored, and leaves the order to the outbox. The outbox kept only what can be echoed, which excludes every slot of an older roster version,
and a message that a peer supplied gets no copy. Its ready votes still delivered it later.

**Fix.** `publisher/committed.rs` keeps a message that has an honest commit vote and can get no copy, with its ancestors. The next update follows it.
Revocations can leave such a message with too few ready votes, so the wait ends after 10 minutes in which a quorum votes and no own message is delivered.

**Rejected.** A longer recovery misses a roster change that comes after it. Copies would let a new key sign what a stolen one has signed ([R5](bug-R5-new-key-signs-forged-message.md)).

**Test.** `next_update_follows_a_committed_one_after_a_disk_loss_and_a_roster_change` changes the roster during the recovery, after it, and after the next update, and has one outage of over 10 minutes.
All four cases failed without the fix. The tester's script showed the bug with release 0.4.0, and not in two runs with the fix.

**Cost.** If the members that were ready for such a message are revoked, its sender's updates wait for 10 minutes. No format changes.

## After the timeout

**Symptom.** If for 10 minutes a quorum answered the sender while its members could not reach each other, the sender dropped the message, and the saved update arrived `late`. Without the timeout, liars could block the sender for good.

**Fix.** The sender now signs a copy in its place, and the pending updates follow that copy. R5 forbids only a copy by another key. So the copy needs the key of the original, and has `Origin::Peer`, which keeps a later key from signing it again.
A thief gains nothing: it holds that key, and the original has an honest commit vote.

**Tests.** `next_update_follows_a_saved_one_that_a_quorum_leaves_undecided` was the known issue's test. It now accepts a copy as the `prev`, since the original of an older roster version may never be delivered, and also checks the `late` mark and a restart.
`new_key_does_not_sign_the_copy_of_an_undecided_update` guards R5.
On ten real processes, with an update that had commit votes but was not yet saved, release 0.5.0 signed the next update again without a `prev`. With the fix it followed the copy (one run each).

**Open.** The saved update can still be `late` in three cases:

| Case | Why |
|---|---|
| The sender's key has been rotated | The sender cannot tell its lost update from a thief's, so no copy is safe. `known_issue_u30_new_key_drops_the_copy_of_an_undecided_update` shows it |
| The roster changes again before the copy has an honest commit vote | The copy is dropped like any message from a peer. Treating it as a client's was tried, and fails the guard of R5. `known_issue_u30_second_roster_change_drops_the_copy_of_an_undecided_update` shows it |
| A restored backup holds the update as pending | It fails with `outcome_unknown`, as before. This has no test: in the scripts tried, the sender signed a copy and kept the order, apparently because it did not detect the restore |

**Cost.** One alias for each such update. No format changes.
