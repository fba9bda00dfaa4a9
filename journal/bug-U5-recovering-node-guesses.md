# U5: a recovering node answered as if it knew its history

**Found by** the testers of the clients, of the operator's tools and of the recorded history (model-labelled).

**Symptom.** After a disk loss or a restore, DELETE gave 204 for a delivered update, and a saved one read `pending`. A ready node answered 404 for a
message that it had delivered.

**Cause.** The handlers took the local disk for the whole history. Only a delivery report prevented a 404.

**Fix.** A recovering node marks every unsaved state as `provisional`, and `/v1/messages/{id}` gives 503 for an update of an earlier process. DELETE
gives 204 only if the node knows that the update was never signed. Otherwise it removes the update and gives 202. A commit vote of any sample member
now prevents a 404.

**Rejected.** 503 for DELETE: updates are queued only during a recovery and are signed at its end, so none could be withdrawn. A new state `unknown`:
clients with a closed enumeration would fail to parse the outbox.

**Tests.** `recovering_node_does_not_claim_that_a_retried_update_is_unsent`, `pending_message_survives_a_restart_and_is_delivered_once`,
`ready_node_does_not_deny_a_message_that_a_member_has_committed`.

**A saved update arrived `late`.** A sender saves an update on the commit votes of its sample, and can lose its disk before any other node has delivered it. The recovery asked for such messages for only 1.5 s,
and the next update then did not follow it. The recovery now also waits for every own message with an honest commit vote, until it is delivered, or is stored while a quorum fails to decide it, or is superseded and no member serves it.
The node votes meanwhile, so a cold start cannot deadlock. The test is `saved_update_that_no_other_node_has_delivered_precedes_the_first_one_after_a_disk_loss`.

**Failed pulls ended that wait.** In the simulator, six other members of ten commit an update, its sender loses its disk, and three of the six become unreachable. If no voter served the update for about 3 s,
it counted as unavailable, and the next update overtook it without any liar. A control of the test below showed it. That exit exists for superseded messages, which honest members release, and now applies only to those.
The test is `saved_update_precedes_the_next_one_after_a_disk_loss_while_half_of_its_voters_are_unreachable`. It was not tried on real processes.
The sender now stays `recovering` until a holder serves the update. If every copy is destroyed, that wait ends after 10 minutes ([M44](bug-M44-lost-committed-message-blocks-recovery.md)).

**Denied votes.** If two of the three reachable voters denied their votes, the sender saw one commit vote and waited only 1.5 s. Waiting for every single vote would let one liar block each recovery.
A member that claims a commit vote for a missing own message now does not count toward the recovery's quorum, for up to 10 minutes, and is asked until it serves that message. A liar gains nothing, since it could stay silent instead.
The test is `saved_update_precedes_the_next_one_after_a_disk_loss_while_one_voter_admits_its_commit_vote`. It was not tried on real processes.

**Open: every vote denied.** If all three deny their votes, the sender gets the same answers as in a federation in which three members have crashed and it has never sent the update. It must publish there:
`known_issue_u5_late_if_every_reachable_voter_denies_its_commit_vote`.

**Open.** With an empty disk and no reachable witness of the last incarnation, only the clock and the random step of up to 16,384 ticks separate two incarnations. They can collide if the clock went back,
or has advanced by less than that step, which is 68 minutes. The chance is then at most 1 in 16,384: `known_issue_u5_seq_can_repeat_after_a_disk_loss_and_a_clock_step_back`.

| Option | Why not |
|---|---|
| Derive the step from the clock | A host that boots with the same time would collide far more often. |
| A larger step | The refusal of forks and the 32 bits of an incarnation depend on it. |
| A quorum stores each incarnation before its first message is sent | Built and not kept; see below. |

**Attempt: reserve each incarnation.** A probe carried the sender's last incarnation with a MAC under its own key, and each peer kept the highest in memory and returned it in its replies.
The sender sent a message only once a quorum had returned that incarnation, and a recovery opened one above every valid reservation. To force collisions, the random step was 1 in this experiment.
Only one witness got the lost message, and the sender restarted with an empty disk at 22 clock readings:

| Simulation of 10 members | Runs with equivocation evidence |
|---|---|
| Reservations ignored | 3 |
| With reservations | 0 |
| With reservations, and the other eight members restart meanwhile | 3 |

So every peer would have to sync each reservation before it replies, which needs a new log format besides the new wire version. That part was not built.
The gate also failed 3 of 196 regression tests. In two, an update was undelivered when the test expected it, and in one, two updates got aliases. They were not traced.
Each first publish after a start or a roster change would wait for a round trip and a quorum's syncs.
That risk to every federation outweighed a rare collision, which costs a key rotation and loses no saved update.

**Cost.** After every restart, `/v1/messages/{id}` gives 503 instead of 202 until the recovery ends. After a disk loss, the recovery lasts until the committed own messages have arrived.
With a bare quorum online, a claimed commit vote whose message nobody serves prolongs the recovery until another member answers, or for 10 minutes.
