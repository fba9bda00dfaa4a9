# M3: an honest message stayed pending forever

**Found by** the random fault schedules, and traced by a reviewer of the engine (model-labelled).

**Symptom.** On 160 processes without honest relays, 4 of 53 messages had not spread after 150 s:

    nuhaven-harness run --nodes 160 --rate 4 --duration 12 --network lan --no-relay --byzantine 0.2 \
        --behavior equivocate-late --payload-size 1000 --seed 3 --drain-timeout 150

**Cause.** A retry chose among the routes of the last 32 pushes. Hostile parents select those, and in an idle network they never change.
The roots of a few routes are fewer than `feedback_threshold`, so nobody pulled. Two more causes have the same effect:

- A sender that is no relay gave a large message only to two or three entries per route, which need not forward it.
- The timeout followed the time in which a message returned to its sender, without a limit. A relay that returns it just before each timeout makes it grow.

**Fix.** Each message records its attempted routes, and prefers a recent route only once per cycle. After as many attempts as there are routes, a sender's oldest message
takes the remaining routes in turn, and goes to all their roots. A return counts as at most 3 s.

**Rejected.**

- Taking the next route from the third retry on. It ignores which routes work exactly when two have failed.
- Forcing a new route on every retry of every message. Three such variants failed `goodput_holds_when_cpus_are_the_limit`: its busiest sender delivered 0.1 to 0.5 s
  late. That may be chance. With seeds 1 to 6 of that workload, the second variant violates totality at seed 1, and the engine without this fix at seed 2, at equal goodput.
  The overload is therefore still a bug; the chosen variant only leaves the retries of a congested network almost unchanged.

**Tests.** `every_message_spreads_without_honest_relays` (3 publications were never confirmed without the fix),
`retries_reach_every_member_whichever_routes_have_brought_pushes` (75 of 599 members),
`returns_just_before_each_timeout_do_not_extend_it_without_limit` (336 of 599). The command above now delivers all 54 messages everywhere within 24.4 s (one run).

**Cost.** A sender on a slow link uploads its oldest message about 16 times per retry once all routes have failed. A message whose routes are congested
is sent again after at most 6 s. Without relays, delivery takes one retry per route for about a third of the routes.
