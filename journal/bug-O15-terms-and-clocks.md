# O15: terms under a wrong clock, and after a restore of all voters

## Fixed: one start with a clock past 2058 left about 8,000 restarts

**Found by** a code review (model-labelled).

**Cause.** Such a clock gave the highest term that a clock can give, and terms never fall.

**Fix.** It is ignored, like one before 2026. Test: `one_start_with_a_clock_past_2058_leaves_terms_for_100_000_restarts`. A wrong clock shortly before 2058 still uses up terms.

## Open: a restored sender can choose the term of its lost process

**Found by** a tester of 31a25415 (model-labelled), on real processes, at the 175th and the 399th restore of an only voter. One `seq` then had two ids, and a checkpoint skipped the second.

**Cause.** If all voters are restored, nothing remembers the lost term. A new one is the clock's plus one of 16,384 random steps, so two processes within 4.5 hours collide with a chance of up to 1 in 16,384.

| Option, none built | Obstacle |
|---|---|
| No random step while the clock is above the known term | It never collides under correct clocks. A host without a hardware clock boots with the time of its backup, and would collide almost always |
| More random steps | They divide the number of restarts of a key by the same factor |

A term has 30 usable bits, one value per second until 2058, so a fix needs a wider `seq`. Test: `known_issue_o15_restored_process_chooses_another_term_than_the_lost_one`.

## Not changed: a clock before 1970 or after 9999

With `libfaketime`, the node aborts at its first HTTP response. Linux accepts neither time for its clock.
