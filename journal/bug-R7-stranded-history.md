# R7: history that too few members held blocked its holders

**Found by** testers of the core, consistency, the operator's tools and client histories (model-labelled), on real processes.

**Symptom.** After a large enrolment, new members were `ready` without the history, and the founders could never publish again. After a shrink or many losses, a saved update never spread, and blocked its sender.

**Cause.** A delivered message spreads only from `feedback_threshold` holders. With fewer, it is *stranded*, and no other member echoes a message that has it as `prev` or as a link.

**Fix.**
- `roster/step.rs` refuses a version whose continuing members, less the tolerated faults, cannot spread the history. `roster apply` refuses further growth without a quorum of ready members.
- `publisher/stranded.rs` queries the sample for the dependencies of a message that lacks echoes, and for the sender's last message after a roster change. A slot is stranded once
  `max(feedback, echo - feedback + 1)` members have each lacked it for 10 s while voting. The sender then signs its own stranded messages again, from the last one that they hold.
  An update that cites another sender's stranded message fails, and the node reports `failed_updates`.

The design counted the members that report a slot. That would let liars block a sender by reporting it to that sender alone, so the check counts those that lack it.

**Limit.** Another sender's stranded message does not spread: one witness looks like a liar. A stranded message that its sender has pruned is bypassed, not copied.
The first version did that after 10 s too, and schedule 800118 then reordered saved updates whose holders were only cut off. If enough other members may hold it, the sender now waits 10 minutes
(`sender_waits_for_the_offline_holders_of_a_prev_that_it_has_pruned`). Waiting for good would let silent members block it.

**Tests.** `saved_updates_that_only_their_sender_holds_are_signed_again`, `reply_to_a_stranded_message_fails_durably_and_blocks_no_later_update`, `reply_does_not_fail_while_the_holders_of_its_link_are_offline`,
`sign_refuses_more_new_members_than_can_learn_the_history` and `apply_refuses_further_growth_until_the_added_members_are_ready`.

`regressions/enrolment.rs` covers growth with an offline founder and with pruned history. Two of the finders' scripts expected the original id at every member, which the limit excludes. They now expect
the copy under a new id, or a failed reply with `failed_updates` and no blocked update, and pass with release 0.5.0.

**Cost.** Growth from 1 to 3,000 members takes 16 versions. After a roster change or a start, each sender whose last message has an older version queries its sample for it.
A stranded dependency delays its sender by 10 to 15 s, and the other members get the update under a new id.

## With carriers

A sender's own stranded update now spreads under its id. That of a revoked sender with one surviving holder still does not, and we looked for a safe rule once more.

| Option | Why not |
|---|---|
| One report and the sender's signature decide a slot | One Byzantine member with a revoked key could then publish under that key. Nodes that were offline get the same packets in both cases, which `single_survivor_cannot_vouch_for_a_revoked_key` plays. |
| The holder carries the other member's original | The same forgery, in the holder's slot. |
| Signed votes as a certificate | Four of the five voters are revoked, so whoever has their keys can sign it later. Every vote would also cost a signature. |
| The revoking roster names the member's last update | Safe, because the authorities vouch for it. Not built: they edit the roster offline and would have to take the holder's word. The holder can instead publish the content under its own key. |

On real processes, the holder reports `outbox_stalled`, its reply fails after 60 s, and its next update follows (`reply_to_an_update_with_one_surviving_holder_fails_and_blocks_no_later_update`).
