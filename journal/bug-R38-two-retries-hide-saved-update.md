# R38: two retries around a saved update hide it from the `late` check

**Found by** a tester of the core (model-labelled), on real processes. **Fixed, unless the node has forgotten the updates.** Release 0.4.0 has it too. It is the case that [R33](bug-R33-retry-makes-update-skip-saved-ones.md) left unchanged.

**Symptom.** A sender lost its disk with "lost 1" to "lost 3" pending. It saved a retry of "lost 1", the new "road closed" and a retry of "lost 2". "lost 3" then arrived after "road closed" without a `late` mark.
If the sender had pruned the saved chain by then, its next update followed "lost 3", and a node that caught up could deliver that update before "road closed", which it marked `late`.

**Cause.** `poll_is_late` checked only both ends of a newer chain, because a sender signs its copies before any new update. Clients' retries can come in any position.
`record_update_order` then takes "lost 3" for the last update, and `find_further_tip` relies on that because the saved chain is pruned.

**First attempt: check every slot of the newer chain.** It removes the bug from both tests, and the other 175 regression tests pass. But it stalls a node after an ordinary roster change, so it was undone.
In the simulator, a node had delivered the first half of a chain and copies of that half, and then got the second half. Each figure is from one run of 30 simulated seconds.

| Copies, and remaining originals | Delivered with both ends checked | Delivered with every slot checked |
|---|---|---|
| 250 | 250 | 250, in 6 times the wall time |
| 500 | 500 | 0 |
| 1,000 | 1,000 | 0 |

By reading, each evaluation restarts the scan, and its background lookups expire after 2 to 4 s, before it ends.

**Fix.** `history/late.rs` still checks both ends. It then compares the slots between them, unless the last one has the timestamp of its lower copy: such a chain was signed again, and needs no scan.
The scan keeps its progress for each pair of chains, also for the next messages of the lower one. It runs the lookups of 64 slots in parallel, and skips aliases without reading their headers.

Only a first delivery that the log retains or remembers causes the mark. A pruned one counts only if the log also knows every slot that could be its alias. Without that condition,
a node with a small limit marked an update `late` after an ordinary roster change.

**Rejected, by reading.**

| Option | Obstacle |
|---|---|
| Count an end only if `is_signed_again` | That needs the header, which the sender has pruned. A copy of a retry also differs from the first delivery, so saved updates behind it would be marked `late` |
| Never leave a pruned `last_saved` | The mark stays missing, and [R25](bug-R25-roster-changes-reorder-saved-updates.md) needs that move if `last_saved` is a partial copy |
| Compare the lengths of both chains between the ends' copies | They are equal if one lost update has no retry |

**Open.** The mark is still missing if the node has pruned the saved update, and has forgotten it or may have forgotten an alias. The latter includes a node that delivered the first retry after its original, and has pruned both.
The log then cannot exclude an ordinary roster change. Setting the mark was tried, and fails `forgotten_aliases_cause_no_late_mark`. An exact answer needs an entry for each pruned delivery, which no size limit allows.
`known_issue_r38_late_mark_is_missing_if_the_update_between_retries_is_forgotten` shows it, and
`known_issue_r38_next_update_skips_a_pruned_one_between_retries_if_an_original_is_pruned_too` shows the sender's next update.

**Tests.** `lost_update_is_late_after_a_saved_one_between_retries`, `next_update_follows_a_pruned_one_between_retries` and `lost_updates_are_late_after_a_saved_one_among_many_retries` fail without the scan.
`originals_are_delivered_unmarked_after_a_roster_change_with_many_copies` and `lost_updates_are_delivered_unmarked_after_many_retries` have 1,000 copies and slow reads. With the first attempt, both deliver nothing.
Without the kept progress, both tests with many retries stall. That needs reads of 15 ms: with 5 ms, the parallel scan ended before its results expired. The tester's case was not repeated on real processes.

**Cost.** Two more header lookups for each pair of chains. After retries, up to three lookups for each slot of the newer chain, which delay only the lost chain and its dependents. No format changes.
