# U60 (open): a lost update has no `late` mark, or a saved one has it

**Found by** a tester of the order after a disk loss (model-labelled), on real processes: in 3 of 3 runs with the trigger, and in 4 of 252 random fault schedules. Releases 0.4.0 and 0.5.0 have it too.

**Symptom.** "Lost" is pending, and one peer holds it. Its sender loses its disk, and publishes "closed" in an incarnation with a lower number. The holder returns while "closed" is pending, and both are delivered.
Nodes read "closed, lost" without a mark, or "lost, closed (`late`)". Either way a client takes the stale update for the newest.

**Cause.** `poll_is_late` takes the higher `seq` for the newer one. The fork rule refuses the lost chain only once the new one has a delivery.

An incarnation is a random step of up to 16,384 ticks (68 minutes) above the clock and the known incarnations. If no reachable peer has the lost one, both processes draw from nearly the same range, and the new one is lower
half of the time. The steps add up, so after several restarts the clock needs longer than 68 minutes to pass the lost incarnation.

**Tests.** `known_issue_u60_lost_update_follows_a_saved_one_without_a_late_mark` shows it for 10 of 32 seeds, and `known_issue_u60_saved_update_is_marked_late_after_a_lost_one` for 14.
