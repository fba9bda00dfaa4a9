# O8 (open): a restart moves the key horizon of an idle node that has a gap

**Found by** a tester of the fix of [O3](bug-O3-retry-is-a-second-update.md), on real processes (model-labelled). Release 0.9.0 passes.

**Symptom.** A wiped node skipped its own pruned updates, idled for 30 s and was down for 10 s. An update that was first attempted during that outage got 500 `outcome_unknown` at every retry, although no node ever had it.

**Cause.** `date_gaps` moves a gap's horizon by what the wall clock has gained on the log's clock. An idle store writes that clock only every 42 minutes, so the unwritten time counts as a correction.

**Not fixed.** Writing the clock at a stop would not cover a crash. The fix of O3 stays, because the error is explicit and the bug that it replaces was a duplicate. There is no test yet.
