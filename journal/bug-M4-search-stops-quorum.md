# M4: A node did not vote while it searched for pruned history

A fault schedule showed it, and a tester of recorded histories reproduced it (model-labelled).

## How it showed

One of four nodes returned after its peers had pruned, and another stopped. A publish was still pending after 40 s.

## Cause

The search always took 60 s, and a recovering node cast no vote in any chain.

## Fix

A gap is recorded as soon as every member has answered. Once all pending targets of a recovery wait for pruned history, the node votes for the senders without a pending target.
The messages that wait do not count as a backlog for the following mode.

## Test

`gap_is_recorded_at_once_if_every_member_lacks_the_history`, `searching_node_votes_for_the_senders_whose_history_it_has`.

## Cost

None. While a member is silent, the node still signs nothing for 60 s. It also cast no vote for the senders whose history it lacked.
The next section removes the latter limit.

## Votes for the senders whose history it lacks

Fault schedules showed that those votes are needed too: seeds 802048 and 812098 were 55 s late. In 820877 and 821127, one node had delivered a message and
the others lacked the searching node's commit. With one of four members offline, a wiped node stopped nearly every sender for a minute.

A vote covers its ancestors, so each vote waited for the same vote on `prev`, down to the pruned range. A node now votes as it would after recording the gap:

| Condition | While the sender's deliveries wait for pruned history |
|---|---|
| The same vote for `prev` | A decided `prev` suffices. Its ancestors are decided too, so the vote covers no second version |
| Links are delivered, for an echo | Or `feedback_threshold` members have echoed, so an honest one has checked them |
| No forgotten echo, superseded incarnation or refused fork | An echo only for a message that follows all known deliveries of its sender |

Ready and commit votes need no such limit: no rule depends on a node's own earlier ones for another version.
Rejected: recording the gap early, which is M1 again; and accepting any link to a slot that is decided, since no honest member may hold such a message.

The tests are `searching_node_votes_for_the_sender_whose_history_it_lacks` and `searching_node_votes_for_restarted_senders_and_for_replies_that_it_cannot_deliver`.
Both failed without the fix. The vote monitor now accepts these votes from a node that has searched. At the end of a run it checks that an honest node
has delivered each skipped `prev`, and has checked the links of each such echo.

**Cost.** These votes travel with explicit ids, of about 44 bytes per chain and frame. Such an echo of a reply comes one round of votes later.
A message on a fork that skips a known delivery still waits for the end of the search. No format changes.
