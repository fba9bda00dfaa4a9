# O8: a restart moved the key horizon of an idle node that has a gap

**Found by** a tester of the fix of [O3](bug-O3-retry-is-a-second-update.md), on real processes (model-labelled). Release 0.9.0 passes.

**Symptom.** A wiped node skipped its own pruned updates, idled for 30 s and was down for 10 s. An update that was first attempted during that outage got 500 `outcome_unknown` at every retry, although no node ever had it.

**Cause.** `date_gaps` moves a gap's horizon by what the wall clock has gained on the log's clock. An idle store writes that clock only every 42 minutes, so the unwritten time counts as a correction.

**Fix.** An idle store writes its clock after 5 s, and then at doubling intervals, so a crash loses at most half of its idle time. Test: `crash_of_an_idle_store_loses_at_most_half_of_its_idle_time`.

**Cost.** About nine more small writes per idle period.

**What remains.** The outage itself moves the horizon, because it cannot be told from a corrected clock. The error thus still occurs if the outage exceeds about half of the running time since the gap.
