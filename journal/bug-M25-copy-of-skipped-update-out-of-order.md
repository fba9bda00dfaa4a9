# M25: the copy of an update in a gap arrives after newer updates

**Found by** the simulator's fault schedules 820061 at 2d3ab5d and 900757 at 720d581, and traced by a developer (model-labelled). **Fixed**, with the limits below.

## Symptom

A returning node delivered eleven updates of an honest sender with an intact disk after newer ones, marked `late`. In the other seed, the wrong order had no such mark.

## Cause

A roster change had made the sender sign its updates again, and both copies were decided. All members had pruned the originals, so the node recorded a gap, and delivered what followed it.
The members still retained the copies. Those waited for a link, and were then the node's first records of those updates.

## Fix

`broadcast/gap_order.rs`. A message whose `prev` is inside a gap waits while another chain of its sender lacks messages that are delivered elsewhere, and can advance without it.
If several chains of a sender wait, the one whose head has the lowest timestamp goes first, since a copy keeps that of its original. The condition follows from the log, so a restart does not end the wait.

That alone left two violations in seed 900757, for another sender:
- One version chose between waiting chains by their slots. No slot shows which of two gaps ends with the later update.
- The sender had copied a saved update without its successors. It took every superseded incarnation for one that its new chain does not descend from.
  It now signs no copy of a saved update if no tip lies between that and its latest chain.

The first commit also made the successor of a delivered and pruned message wait. In schedule 930482 a new message thereby waited 55 s for the gap of a fork.

With all three changes applied to 720d581, that seed has no violation. Neither has 820061, with the wait applied to 2d3ab5d.

Considered, and not built:
- Making the copies aliases. The node has never seen the originals, so it cannot recognize them, and the client would lose updates that a member serves.
- Delaying the gap. The copies can continue a message inside that gap, and then need it.
- Waiting only for chains of older roster versions. That cannot deadlock, but misses the variant in which the original's own successor follows the gap.

## Tests

`copy_of_a_skipped_update_precedes_the_successor_of_its_original` and `copy_of_a_skipped_update_precedes_a_later_chain_that_continues_its_original`. Both fail without the wait.
`successor_of_a_delivered_and_pruned_message_waits_for_no_other_chain` covers that regression. `older_of_two_updates_that_follow_a_gap_is_delivered_first` covers the timestamps. `saved_update_of_an_earlier_incarnation_is_not_copied_without_its_successors` fails without the sender's change.
It was not run on real processes.

## Cost and limits

The first message after a gap waits until the heads of its sender's other chains are fetched and decided, or skipped. Nothing was measured.

The node can wait only for chains that it knows to be delivered elsewhere. It also stops waiting if the other chain depends on the waiting message.
A copy can then still be out of order, or an update marked `late`. So it can if the sender's clock went back between the two heads.
Later schedules showed [M52](bug-M52-gap-wait-ends-early.md), [R30](bug-R30-copies-omit-saved-update.md) and [M53](bug-M53-original-decided-after-gap.md).
