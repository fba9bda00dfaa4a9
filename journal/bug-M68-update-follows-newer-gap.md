# M68: an update follows the gap over newer ones

**Fixed:** a sender's chains get their gaps in order, and no message waits for copies; see [recorded-updates](recorded-updates.md). The test is `update_of_a_fork_precedes_the_gap_over_a_newer_one`. The rest of this entry describes release 0.6.0.

**Found by** a tester of the latest fixes (model-labelled), with the promise check and `--retention-mib 8 16 8 24`. It reported 17 violations of `sender_order` in one run, and 13 with release 0.5.0. There was no control.

**Symptom.** A wiped node recorded gaps in two chains of a sender, and then delivered the rest of the earlier chain without a `late` mark. The records that the tester traced were in order among themselves.

**Cause.** The message after a gap waits for its sender's other chains, which may hold copies of the skipped updates ([M25](bug-M25-copy-of-skipped-update-out-of-order.md)). A waiting message holds back no gap.

**Not fixed.** The node cannot see whether a gap covers older copies or newer updates. Holding the later gap back was the behaviour before [M52](bug-M52-gap-wait-ends-early.md), and reordered records.
A mark would be false whenever the gap covers copies. No further attempt was made.

**Test.** `known_issue_m68_update_follows_the_gap_over_a_newer_one_without_a_mark`.
