# M72 (open): a clock step reorders two heads that follow gaps

**Found by** fault schedule 1705516 at 11664bf, and traced by a developer (model-labelled). [M52](bug-M52-gap-wait-ends-early.md) had named it as a limit. Release 0.5.0 passes that seed, but has the same rule. Not run on real processes.

**Symptom.** A new member recorded gaps in two chains of a sender. It delivered five updates from the later chain on, and then one of the earlier chain, without a `late` mark.

**Cause.** Both heads waited after their gaps, and the lower timestamp went first. The sender's clock had stepped back by 6.8 hours between them. No update was signed twice. By reading, the timestamps also prevented the mark.

**Not fixed.** No attempt was made. The node cannot see whether the later chain holds copies or newer updates, because its first message is in the gap. Ordering the heads by their slots reordered copies ([M25](bug-M25-copy-of-skipped-update-out-of-order.md)).

**Test.** `known_issue_m72_clock_step_reorders_updates_after_two_gaps` runs the seed, so a change of timing can end its failure.
