# M82 (open): hostile members with a long retention block a catch-up

**Found by** a tester (model-labelled), on real processes. The cause is from reading.

**Symptom.** Ten of 50 members flooded, and retained what the honest ones had pruned. A wiped node delivered 7 of 193,000 messages in 183 s, answered 503 throughout, and kept 1,558 own updates queued.
If the hostile members retain as little as the others, it is ready after 15 s.

**Cause.** History that a member serves may not become a gap, and each served message extends the [deadline](gap-deadline.md) by 2 s. The holders served a tenth of 127,000 pulls. A sender's later updates wait for its history,
and other senders' replies wait for those.

**Not fixed.** No attempt was built. These options were weighed:

| Option | Why not |
|---|---|
| Extend the deadline by size, to the documented 10 kB/s | These holders served about 65 messages per second, which is far above it. A liar at exactly that rate would still hold 400 MB for 11 hours |
| One extension per holder | It would not stop a holder that serves, and it made gaps on a [shared downlink](gap-deadline.md#what-failed) |
| A total time limit for a search | This is the only bound. It makes a gap of what an honest slow holder serves, so it changes the History promise, and contradicts `history_that_a_slow_holder_serves_is_not_a_gap` |
| Record the gap at once, and add the history later | Records would be out of their sender's order |

The History promise and the 5 s of totality cannot both hold here, because an honest holder on a congested link sends the same packets. Left to try: a total limit, if that promise is changed.

**Test.** `known_issue_m82_holder_at_the_minimum_rate_delays_the_replies_of_other_senders_without_a_bound`.
