# R38: two retries around a saved update hide it from the `late` check

**Found by** a tester of the core (model-labelled), on real processes. **Open.** Release 0.4.0 has it too. It is the case that [R33](bug-R33-retry-makes-update-skip-saved-ones.md) left unchanged.

**Symptom.** A sender lost its disk with "lost 1" to "lost 3" pending. It saved a retry of "lost 1", the new "road closed" and a retry of "lost 2". "lost 3" then arrived after "road closed" without a `late` mark.
If the sender had pruned the saved chain by then, its next update followed "lost 3", and a node that caught up could deliver that update before "road closed", which it marked `late`.

**Cause.** `poll_is_late` checks only both ends of a newer chain, because a sender signs its copies before any new update. Clients' retries can come in any position.
`record_update_order` then takes "lost 3" for the last update, and `find_further_tip` relies on that because the saved chain is pruned.

**Tried: check every slot of the newer chain.** It removes the bug from both tests, and the other 175 regression tests pass. But it stalls a node after an ordinary roster change, so it was undone.
In the simulator, a node had delivered the first half of a chain and copies of that half, and then got the second half. Each figure is from one run of 30 simulated seconds.

| Copies, and remaining originals | Delivered with both ends checked | Delivered with every slot checked |
|---|---|---|
| 250 | 250 | 250, in 6 times the wall time |
| 500 | 500 | 0 |
| 1,000 | 1,000 | 0 |

By reading, each evaluation restarts the scan, and its background lookups expire after 2 to 4 s, before it ends.

**Considered, by reading only.**

| Option | Obstacle |
|---|---|
| Keep the scan's progress, as `poll_lowest_ancestor` does | The most promising one. It adds state to the delivery path, and there was no time for an independent test. A node also forgets pruned aliases, which must not cause a false mark |
| Count an end only if `is_signed_again` | That needs the header, which the sender has pruned. A copy of a retry also differs from the first delivery, so saved updates behind it would be marked `late` |
| Never leave a pruned `last_saved` | The mark stays missing, and [R25](bug-R25-roster-changes-reorder-saved-updates.md) needs that move if `last_saved` is a partial copy |

**Tests.** `known_issue_r38_two_retries_around_a_saved_update_hide_the_late_mark` and `known_issue_r38_next_update_skips_a_pruned_one_between_two_retries`. Each first passes without the second retry.
