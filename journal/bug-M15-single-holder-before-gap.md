# M15: Messages of a single holder are skipped if their successors are pruned everywhere

**Now a stated rule:** a gap needs only that no member has served the range *with a path to a confirmed id*, and the wait is 5 s; see [gap-deadline](gap-deadline.md). The test is `history_before_a_gap_is_part_of_that_gap_if_one_member_holds_it`. The rest of this entry describes release 0.6.0.

A tester of recorded histories found it (model-labelled).

## How it showed

Of seven nodes, one retained 50 messages, and nobody retained the sender's next ones. A returning node recorded a gap over the 50.

## Cause

One delivery report is below `feedback_threshold`, and the `prev` path from a confirmed id ends in the range that nobody holds.

## Fix

None; it is open. With what members store, this case equals a Byzantine holder that offers a second version by a Byzantine sender, so delivering it would break consistency.
Members would have to keep ids of pruned slots: all of them, which has no bound, or a sparse set, which still loses the messages after the last kept id.

A second developer (model-labelled) checked three ways around that, by reasoning:
- A hash tree per chain. The holder's proof needs the hashes of the later messages, which it never had, and members that keep only the peaks confirm only aligned prefixes.
- The holder's record of the votes. Votes carry tags of one link and no signature, so they convince nobody else.
- The sender's word. It makes two reports, and both members can be Byzantine.

A third developer (model-labelled) checked two more, also by reasoning:
- Members keep the id at which each absent member stopped. They know that position only for their own sample and only from its last frame, and it takes up to one id per member and chain.
- Members sign their delivery reports, and the holder keeps them. That would convince others, but adds a signature to every frame and hundreds of them to the log for each chain's tip.

## Test

`known_issue_m15_history_before_a_gap_is_skipped_if_one_member_holds_it`.

## Cost

The node waits 60 s for more reports before it records that gap.

## The attempt

A fourth developer (model-labelled) built the only rule that needs no new data: before it records a gap, the node decides the signed run that it has fetched at the head.
The test of M15 then passed. But in `second_version_of_pruned_history_is_not_delivered_from_its_only_holder`, the node delivered "open" where all others had delivered "closed". The rule was dropped, and that test stays.

No rule at the returning node can do better. Take two runs in which a sender signs A and B for one slot. In the first, the members decide A and an honest holder retains it. In the second, they decide B,
and a Byzantine holder offers A with the same packets. Once the others have pruned that slot and its successors, they have only a later id, and no member has the headers that lead back from it. The node cannot tell the runs apart,
so delivering A in the first breaks consistency in the second. A fix needs evidence that is written before the pruning: signed reports, or an id per pruned slot.
