# M66: a gap reorders a burst of updates that was signed twice

**Fixed** by carriers; see [recorded-updates](recorded-updates.md). The test is `updates_keep_their_order_wherever_pruning_divides_their_originals_and_carriers`. The rest of this entry describes release 0.6.0.

**Found by** the simulator's fault schedule 1102723, after other fixes had changed its timing, and traced by a developer (model-labelled). [M52](bug-M52-gap-wait-ends-early.md) had named it as a limit. Not shown on real processes.

**Symptom.** A returning node skipped the third and fourth of seven originals. It delivered the last three, and then the copies of the skipped two, without a `late` mark.

**Cause.** Both chains waited after a gap, and the lower timestamp went first. A route changes a timestamp by some microseconds, and the updates of a burst differ by no more, so that comparison was arbitrary.

**Fix.** Among heads whose timestamps are that close, the one with the lowest `prev` goes first. A chain of copies starts where its originals did, so its first message has a lower `prev` than any later original.

**Open.** If the copies have a gap of their own too, nothing relates the indexes of the two chains, since the first copy is gone. The originals then go first. The timestamps that would order them are signed.

**Tests.** `copy_precedes_a_later_update_of_its_burst_after_a_gap` fails without the fix, as does that seed. `known_issue_m66_burst_is_reordered_after_gaps_in_its_originals_and_its_copies` shows the rest.

**Cost.** None.
