# B6: restored voters served an observer's outdated entry as complete

**Status: fixed unless the observer has pruned that update.** A tester of the operator's tools found it (model-labelled), on real processes.

**Symptom.** An observer saved "bridge closed" after the voters' backups, and kept running. After their restore, all voters answered "bridge open" without naming it, for as long as it stayed quiet.

**Cause.** A sender that had confirmed its last stable update never asked again. [B4](bug-B4-restored-sender-trusts-its-base.md) covers only a sender that restarts, and [B5](bug-B5-only-voter-diverges-after-restore.md) only a roster with one voter.

**Fix.** A new stream of frames shows a voter's restart. Once the restarted voters include an honest one, each sender asks again for its last delivery. If a quorum lacks it, the sender fences and carries as in B4. A slot that was not yet stable gets 5 s to spread first. This replaces the rule for the only voter.

**Rejected.** Discarding the base at each trigger, as B5 did. That resets the stall timeout, which one voter in a crash loop could then postpone for good in a small roster.

**Test.** `restored_voters_regain_the_update_of_an_idle_observer`.

**Cost.** Each sender asks its committee once per 68 restarts in it, or per restart among four voters. Until it has carried, the voters answer without that update.

**What remains.** An observer that has pruned the update cannot carry it, and voters get no reports from observers, so they do not name it: `known_issue_b6_*`. Its queries for stability could serve as such reports, but they reach only its sample, and end when it gives the update up.
