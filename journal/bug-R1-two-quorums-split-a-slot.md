# R1: after a roster change, one equivocator split a slot

**Found by** a tester of consistency (model-labelled), on real processes.

**Symptom.** After 5 members became 10, or 10 became 5, some honest nodes delivered "the bridge is closed" and others "the bridge is open" in one slot.

**Cause.** Two quorums that need not intersect decided it. The sample of version 1 decided A. The sample of version 2 decided a message N, and with it N's `prev` B,
because an echo of B was enough to echo N. Delivery then ignored that N's `prev` differed from the delivered id.

**Fix.** It is the same as for [R2](bug-R2-old-samples-decide-forever.md): only the current sample counts, and old slots get no echo. In addition, a `prev` in another
roster version must be delivered before its successor is echoed, and no message is delivered after another id in the slot of its `prev`.
`docs/bounds.md` has the argument.

**Tests.** `broadcast::tests::rosters`, above all `echo_waits_for_the_delivery_of_a_prev_in_another_version` and
`decided_message_is_not_delivered_after_another_id_in_the_slot_of_its_prev`, and `roster_schedules` in the simulator.

**Cost.** Wire version 3, because a node with the old rules casts echoes that the argument excludes. Messages in flight at a change are signed again.
The echo window applies per roster version, so each version lets a hostile key leave one more window of undecided messages on disk.

## Where the design had to change

The plan kept ready by feedback unchanged for old slots, and expected only a steep shrink to violate bound 1. The calculation says otherwise. From about 80 members an equivocator that
knows the samples can make some honest nodes ready for a second version, and the default thresholds have no slack for the further chance that a second sample gives those votes.

| Change | log10 of bound 1 with the unchanged `feedback_threshold` |
|---|---|
| 3,000 members, none | -12.5 |
| 3,000 to 3,001 | +15.3 |
| 1,000 to 1,001 | -3.9 |
| 100 to 101 | -12.8 |
| 100 to 70 | +12.2 |

These are union bounds, so a positive value shows no attack for the small steps. For 100 to 10 the attack is plain: one continuing ready node and two liars reach the threshold of 3.

| Option | Result |
|---|---|
| Only delivery reports wherever that bound fails | Rejected. It fails at every change from about 500 members, and would strand messages at each. |
| Limit the size of a shrink | Rejected. Ready votes outlive any number of small steps, and dead members must always be revocable. |
| Feedback on commits instead of readies | Rejected. An adversary that knows one sample can obtain an honest commit for a second version. |
| Count the nodes that are ready by echoes separately | No tighter, by a rough calculation: choosing those nodes costs what the split gains. |
| A higher `feedback_threshold` for old slots, computed from both rosters | Chosen. It holds through any series of versions, changes nothing up to 78 members, and becomes "only delivery reports" for a steep shrink by itself. |

The price is totality in large rosters. At 3,000 members the threshold is 200 instead of 177, so a message needs 1,213 honest readies to spread after a change, and bound 2 guarantees 1,132.
An adversary that knows every sample could thus strand a message that is decided at the moment of a change. Consistency comes first.

The plan also missed that votes are counted per member, not per key. A thief's vote would have counted after the rotation, in addition to the new roster's fifth of liars. A node now forgets the votes of a replaced key.
