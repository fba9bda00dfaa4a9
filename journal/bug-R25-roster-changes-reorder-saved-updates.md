# R25: quick roster changes reordered a sender's saved updates

**Found by** a tester of the core (model-labelled), on real processes of release 0.3.0, in 4 of 4 runs with 90 roster versions and no fault.

**Symptom.** A node that caught up delivered an honest sender's updates as 1-91, 145-159, 180-215, 92-144, and marked 95 of them `late`. The fault was in the signed `prev` fields.

**Invariant.** Every newly signed message descends from a copy of each update that its sender has saved before, unless that update is stranded and is signed again first.
So the first delivery of the last saved update descends from copies of all others, and ends its chain.

**Cause.** The fix of [R13](bug-R13-partial-copy-reorders-updates.md) ranked a tip by the update that it carries. A copy of update 86 whose `prev` was update 190 therefore ranked below
an older chain that ended at 89, and update 191 followed that chain. Reading and scripted tests showed three more ways to the wrong `prev`:

- It took consecutive chains for one branch, although a chain can skip any number of others.
- `last_saved`, the fix of [U13](bug-U13-lost-message-reorders-saved-updates.md), missed the messages that were delivered after the sender had replaced them. The sender then took its own
  newer chain for a lost message, and forked below it. This one is from reading only.
- It compared the chains only when it opened an incarnation. After an idle period they were pruned, and it took the highest `seq`.

**Fix.** `saved_tip.rs` follows the real `prev` fields. It moves from a tip to a first delivery that ends another chain only if the tip descends from no copy of that update, and that chain
descends from a copy of the tip's update. The delivery of a replaced message updates `last_saved`. An idle sender compares the chains after such a delivery and after its start, and keeps the result.
A fork from `last_saved` is tried once per roster version instead of once, since a roster change can replace its first message.

**Rejected.** Signing no copy of a saved update that the new `prev` already follows would end the repeated copies. But it would more often leave the highest chain without the last
saved update, and a restarted sender would drop the copies of stranded updates. The repeated copies are aliases and affect no order.

**After a restart.** Release 0.4.0 kept the comparison in memory, so a sender that stayed idle until it had pruned both chains, and then restarted, took the highest `seq`. Log format 5 records the result
with the sender's highest delivered slot, and a start uses it while that slot is still the highest. An alias that arrives after the pruning no longer replaces it.
`new_update_follows_all_saved_ones_after_they_are_pruned_and_the_sender_restarts` was the expected-failure test, and `copy_that_is_delivered_after_the_saved_updates_are_pruned_does_not_become_the_prev` covers the alias.
It costs one record at each comparison that finds a lower chain. It was not run on real processes. Two further causes are [R30](bug-R30-copies-omit-saved-update.md).
A roster change that interrupts the first copies of stranded updates is [R26](bug-R26-roster-change-interrupts-stranded-copies.md).
[R33](bug-R33-retry-makes-update-skip-saved-ones.md) has corrected the comparison, and [R35](bug-R35-pruned-recovery-skips-saved-updates.md) what the record stores.
Chains that release 0.3.0 has signed keep their order.

**Tests.** `update_ancestry` has three scripted cases, and `quick_roster_changes_keep_the_order_of_updates` checks the invariant at every node, including one that catches up.
Of its schedules, 2 of 42 failed without the fix (seeds 13 and 24), and 0 of 300 with it. The tester's script showed the bug without the fix, and no skipped update in 3 runs with it.

**Cost.** One read per retained incarnation of the sender, and a few lookups per retained fork, at each comparison. One key lookup for each own delivery that is not in the outbox.
