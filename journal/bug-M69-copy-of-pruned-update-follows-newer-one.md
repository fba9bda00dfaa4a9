# M69: the copy of a pruned update follows a newer original

**Fixed** by carriers; see [recorded-updates](recorded-updates.md). The test is `updates_keep_their_order_wherever_pruning_divides_their_originals_and_carriers`. The rest of this entry describes release 0.6.0.

**Found by** fault schedule 1700170 at 11664bf, and traced by a developer (model-labelled). Release 0.5.0 passes that seed only by its timing: the test below shows the same order there. Not run on real processes.

**Symptom.** A new member skipped an original, delivered the next two, and then a copy of the skipped update, without a `late` mark.

**Cause.** A roster change made the sender sign three pending updates again. Their originals were delivered, and the copies stayed pending. The sender's age limit was 2 s, so it had pruned the originals and their keys
by the next roster change, 3.4 s later. `replace_orphan` found no saved copy, and signed all three again behind its last delivery, the third original. The first update's copy thus descends from two newer updates,
and the wait of [M25](bug-M25-copy-of-skipped-update-out-of-order.md) cannot put it before them. Nodes that had delivered the originals recorded aliases.

**Not fixed.** No attempt was built. The sender still remembers the pruned updates, since it records those aliases too, so it could drop the copies. But a pending copy can be the last message with a stranded update
([R40](bug-R40-pruning-drops-pending-copies.md)), and a wrong decision would lose a saved update. A receiver could mark the copy `late` by its timestamp, which would be false after a clock step back.

**Tests.** `known_issue_m69_copy_of_a_pruned_update_follows_a_newer_original`. Its control, `sender_that_retains_its_saved_updates_signs_no_copy_behind_a_newer_one`, differs only in the sender's age limit.
