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

None. While a member is silent, the node still signs nothing for 60 s, and casts no vote for the senders whose history it lacks.
