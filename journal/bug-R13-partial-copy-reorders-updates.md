# R13: a partly delivered chain of copies reordered a sender's updates

**Found by** the simulator's random series of roster changes, in 2 of 300 schedules. It was never released: it came with signing pending updates again at each change.

**Symptom.** After many versions in a row, a node that caught up delivered an honest sender's updates after a newer one, marked `late`.

**Cause.** The updates u0 to u2 were signed under versions 5 and 6. The network delivered all three of version 5, and then only u0 of version 6, as an alias. The sender took its highest delivered
`seq` as the next `prev`, so u3 descended from that alias and not from u1 and u2. This is inferred from the senders' logs, and the test below shows the wrong `prev`.

**Fix.** Before it opens an incarnation, the sender looks for a retained branch of its history that holds a copy of its last update and continues beyond it. The tip of that branch becomes the `prev`.
The log has this information, so it also holds after a restart. [R25](bug-R25-roster-changes-reorder-saved-updates.md) has replaced that search.

**Rejected.** The highest chain that does not end in an alias fails if the copy of u0 is delivered first. Following only the alias to its original fails if u0 has three copies.

**Test.** `sender_order::new_update_follows_all_saved_ones_after_a_copy_of_only_the_first_is_delivered`.

**Cost.** A few lookups per retained fork of the sender's own history, once per incarnation.
