# M82 (open): hostile members with a long retention block a catch-up

**Found by** a tester (model-labelled), on real processes.

**Symptom.** Ten of 50 members flooded, and retained what the honest ones had pruned. A wiped node delivered 7 of 193,000 messages in 183 s, answered 503 throughout, and kept 1,558 own updates queued.
If the hostile members retain as little as the others, it is ready after 15 s.

**Cause.** History that a member serves could not become a gap, and each served message extends the [deadline](gap-deadline.md) by 2 s. The holders served a tenth of 127,000 pulls. A sender's later updates wait for its history,
and other senders' replies wait for those.

**Options.** An honest holder on a congested link sends the same packets, so the History promise and a bounded catch-up cannot both hold. Only the last option was built.

| Option | Verdict |
|---|---|
| Extend the deadline by size, to the documented 10 kB/s | These holders served about 65 messages per second, which is far above it. A liar at exactly that rate would still hold 400 MB for 11 hours |
| One extension per holder | It would not stop a holder that serves, and it made gaps on a [shared downlink](gap-deadline.md#what-failed) |
| Record the gap at once, and add the history later | Records would be out of their sender's order |
| A limit only while later updates wait | A hostile sender could stop publishing, and keep the node unready with its own history |
| A total limit for history without a proven honest holder | Built in c61f2cb1, and undone |

**The attempt.** `repair/search/proof.rs`. A slot is proven if more than a fifth of the voters claim it. One clock per catch-up runs while any missing slot is claimed and unproven. At `STALL_TIMEOUT`, 60 s,
every claim is cut to the proven slots, and the usual rules make the rest a gap. Reading showed three ways around the clock, which are closed: repeated runs in one answer count once,
a member that serves without answering runs the clock, and an offline holder's claim stops counting after up to 40 s. For that, a silent holder is asked again.

**What failed.** The first clock also ran while the node's own disk blocked, or while it lacked the chain's roster. Two existing tests showed the gaps. It now pauses then.

**Result.** The tester's local scenario, 50 processes on 8 shared cores: the wiped node was ready after 62 s in both runs, one of them before that pause was added, and the checker found no violation.
Its run ended 58 s after the wipe, which is below the timeout, so it was prolonged by 35 s. Without the fix, the node was still unready at the end of that longer run, after 92 s.

**Its cost.**

- **The History promise became weaker.** An honest archive is unproven too. A returning node gets from it only what 60 s allow: about 600 kB at 10 kB/s. Fetched messages that no descendant or report has decided go into the gap,
  so that can be the whole range of a sender. Networks of up to four voters are unaffected.
- One liar can use up the 60 s, which the node regains only by catching up or restarting.
- The 60 s still exceed the totality limit, which stays open as M78. A proven holder has no limit, even if it is the only honest one and slow.
- Each search sorts its claims' bounds at each stall check. That was not timed at 3,000 members.
- The oracle's rule for gaps is unchanged, and so stricter than the promise. No schedule has reached the limit.

**Why it was undone.** It turns a stall under attack into a permanent gap in plain use, which is the bug M1 again, and it withdraws a released promise. Four fault tests of that promise passed only with four voters instead of seven.
Left to try: prefer the holders that serve fastest, and bound the wait only if the node's own downlink is demonstrably idle. An operator's explicit consent to the gap would also keep the promise, but is a feature.

**Test.** `known_issue_m82_holder_at_the_minimum_rate_delays_the_replies_of_other_senders_without_a_bound`.
