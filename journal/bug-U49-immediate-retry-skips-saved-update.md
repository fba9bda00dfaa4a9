# U49: after a retry within a second, the next update skipped a saved one

**Found by** the developer of the fix of [R33](bug-R33-retry-makes-update-skip-saved-ones.md) (model-labelled), by reading. Shown in the simulator, not on real processes.

**Symptom.** That of R33, if the sender lost its disk and accepted the retry within 1 s of the lost request.

**Cause.** `has_all_updates` stops at a message that was signed again, and took any two timestamps within 1 s for that.

The check for the `late` mark of [R38](bug-R38-two-retries-hide-saved-update.md) did the same.

**Fix.** Both use the bound of [U40](bug-U40-gap-repeats-replies.md), the 5 ms by which a route can change a timestamp.

**Not changed.** The alias rule keeps the 1 s, since no key expires that fast and such a retry must be an alias too. A sender may sign such a retry again, which every node makes an alias by that rule.
The test for a copy of an ancestor inside a gap keeps it too, and was not examined.

**Tests.** `retry_within_a_second_does_not_make_the_next_update_skip_a_saved_one` and `lost_update_is_late_after_a_saved_one_between_retries_within_a_second` fail without the fix.

**Cost.** None beyond that of R33.
