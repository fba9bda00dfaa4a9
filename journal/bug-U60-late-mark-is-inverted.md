# U60 (open): a lost update has no `late` mark, or a saved one has it

**Found by** a tester of the order after a disk loss (model-labelled), on real processes: in 3 of 3 runs with the trigger, and in 4 of 252 random fault schedules. Releases 0.4.0 and 0.5.0 have it too.

**Symptom.** "Lost" is pending, and one peer holds it. Its sender loses its disk, and publishes "closed" in an incarnation with a lower number. The holder returns while "closed" is pending, and both are delivered.
Nodes read "closed, lost" without a mark, or "lost, closed (`late`)". Either way a client takes the stale update for the newest.

**Cause.** `poll_is_late` takes the higher `seq` for the newer one. The fork rule refuses the lost chain only once the new one has a delivery.

An incarnation is a random step of up to 16,384 ticks (68 minutes) above the clock and the known incarnations. If no reachable peer has the lost one, both processes draw from nearly the same range, and the new one is lower
half of the time. The steps add up, so after several restarts the clock needs longer than 68 minutes to pass the lost incarnation.

**Attempts.** Three rules for the next incarnation were built, none with a format change, and none was kept.

- *Peers:* a process that finds a delivered own incarnation above its log's last one adds the largest step first.
- *Clock:* the step is 1, so that the clock decides.
- *Remainder:* the step is 1 plus the clock modulo 16,384.

Each cell counts the runs with a wrong mark, of 64 seeds with four simulated members. The clock readings were those of the process starts, about 5 s apart. Nothing was tried on real processes.

| The lost message was signed | Present rule | Peers | Clock | Remainder |
|---|---|---|---|---|
| In the sender's first incarnation | 24 | 24 | 0 | 0 |
| After a saved update and a restart | 25 | 0 | 0 | 0 |
| The same, with a delivered incarnation of another directory 33 minutes ahead of the clock | 19 | 19 | **`seq` reused in 64** | 0 |
| After an earlier disk loss | 15 | 15 | 0 | 0 |
| From an empty disk, which a backup then replaces | 21 | **57** | 0 | 0 |
| The same, and the new update is saved before the holder returns | 0 | **29** | 0 | 0 |

*Peers* fixes one case and adds a worse one. A restore looks like a restart and gets no extra step, so the lost chain is often far enough above it to pass the fork rule, even after saved updates.
It does not help a first incarnation either: the peers report nothing to both processes.

*Clock* and *Remainder* remove the symptoms of all three tests of U60 and U61. But *Clock* equivocates whenever a known incarnation is ahead of the clock, as those of the present releases are for a while.
*Remainder* avoids that, and inverts the order where the remainder wraps: 3 of 4 runs had a wrong mark with starts 30 minutes apart.
By construction, both also reuse a `seq` for certain at equal clock readings, as on a host that boots with a fixed time or a date before 2026. The present chance is 1 in 16,384, and the cost is a new key.

No local rule avoids both failures. Two processes with empty disks and the same reports differ only in their clocks and random numbers. Randomness cannot order them, and the clock cannot separate them if it repeats.
The remaining options are to wait until the clock has passed any lost incarnation, at least 68 minutes after every start with an empty disk, or to let a quorum store each incarnation, which needs new wire and log formats
([U5](bug-U5-recovering-node-guesses.md)).

**Tests.** `known_issue_u60_lost_update_follows_a_saved_one_without_a_late_mark` shows it for 10 of 32 seeds, and `known_issue_u60_saved_update_is_marked_late_after_a_lost_one` for 14.
