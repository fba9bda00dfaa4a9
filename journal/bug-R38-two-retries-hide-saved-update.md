# R38: two retries around a saved update hide it from the `late` check

**Found by** a tester of the core (model-labelled), on real processes. **Open.** Release 0.4.0 has it too. It is the case that [R33](bug-R33-retry-makes-update-skip-saved-ones.md) left unchanged.

**Symptom.** A sender lost its disk with "lost 1" to "lost 3" pending. It saved a retry of "lost 1", the new "road closed" and a retry of "lost 2". "lost 3" then arrived after "road closed" without a `late` mark.
If the sender had pruned the saved chain by then, its next update followed "lost 3", and a node that caught up could deliver that update before "road closed", which it marked `late`.

**Cause.** `poll_is_late` checks only both ends of a newer chain, because a sender signs its copies before any new update. Clients' retries can come in any position.
`record_update_order` then takes "lost 3" for the last update, and `find_further_tip` relies on that because the saved chain is pruned.

**Tests.** `known_issue_r38_two_retries_around_a_saved_update_hide_the_late_mark` and `known_issue_r38_next_update_skips_a_pruned_one_between_two_retries`. Each first passes without the second retry.
