# U59: a saved update that one reachable member reported arrived `late`

**Found by** a tester of the recorded history (model-labelled), on real processes.

**Symptom.** Five of seven nodes delivered an update, and its sender lost its disk. The roster changed. Two other holders were replaced or wiped, and one was offline.
The sender answered 404 for the update and saved a newer one. When the offline holder returned, five nodes delivered the first update `late`.
If the recovery's quorum needed the reachable holder, the sender instead stayed `recovering` for up to 10 minutes.

**Cause.** The recovery pulled the message from the member that reported it, and then refused it: a slot of an older roster version gets no echo, and one report is no honest vote.
The outbox kept such a slot only with an honest commit vote ([U30](bug-U30-roster-change-drops-committed-message.md)).

**Fix.** `broadcast/reported.rs` records the own slots that any member reports as delivered during the recovery, and their ancestors. They are stored, and the outbox keeps them like committed ones:
the next update follows them, and they are given up after 10 minutes in which a quorum votes. A lookup gives 503. An earlier incarnation is requested from the members that report its successor.
A report causes no vote and no signature. It has no effect without a message that the node's current key has signed, or if a delivered or pending update has bypassed that message.

**Rejected.**

| Option | Why not |
|---|---|
| Sign a copy, as for a committed message | It needs no wait, but one liar could make the node sign a thief's message ([R5](bug-R5-new-key-signs-forged-message.md)). |
| Wait for a replaced key's message too | A thief with one hostile member could delay the first update after each rotation by 10 minutes. |
| Store the message without keeping it in the outbox | It would end the wait in `recovering`, which had preserved the order. |

**Tests.** `next_update_follows_saved_ones_that_one_member_reports_after_a_disk_loss_and_a_roster_change` failed without the fix. It has one or three incarnations, a quorum with or without the holder,
and then a restart, a second disk loss or a second roster change. `unconfirmed_report_delays_the_next_update_once_and_gets_no_copy` and `report_of_a_message_with_a_replaced_key_does_not_delay_the_next_update`
bound the effect of a report, and pass without the fix too. The tester's script showed the bug without the fix, and in none of its three variants with it.

**Cost.** If the reported message can never be delivered, the `ready` sender's updates stay `pending` for 10 minutes, once. That happens if too few holders remain.
One hostile member can cause it too, if it holds a message that was lost with the sender's disk before a roster change, or has the sender's current key. No format changes.
Fault schedule 1612141 therefore violates liveness, which it did not before the fix. After a rollback, three `lie-frontier` members report a message that had only echoes. The sender's updates wait 600 s, and are then saved
(`known_issue_u59_schedule_with_false_reports_delays_new_updates`).

**Open.** The update is still `late` if the sender's key was rotated, if enough holders return only after the 10 minutes, or if the reporting members do not serve it within the 1.5 s for which a recovery asks single members.
Each has a `known_issue_u59` test.
