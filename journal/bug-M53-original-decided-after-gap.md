# M53: an original that is decided after a gap over its copy is `late` (open)

**Found by** the simulator's fault schedule 1101219 at a069a57, and traced by a developer (model-labelled). The seed passes since other fixes have changed its timing, but the cause remains.

**Symptom.** A returning node recorded a gap, delivered newer updates of an honest sender with an intact disk, and then one update from that gap, marked `late`.

**Cause.** A roster change made the sender sign the update again. The copy was delivered and pruned. The original stayed undecided for 24 s, and was decided just after the node had returned.
The other nodes recorded an alias. This one had never seen the copy.

**Not fixed.** The original is decided after the newer updates are delivered, so every outcome at that node breaks a promise. These were worked through, and none was built:

| Outcome | Problem |
|---|---|
| The newer updates wait for the original | Most replaced originals are never decided, and Byzantine votes can decide one at any time |
| No votes for a replaced original | An unreachable node may have delivered it, so totality needs them |
| A gap | The node cannot tell it from a message that was lost with a disk, which has no copy. It would skip an update that every member serves |
| An alias | `duplicate_of` would name a message that the client never got. The node must also learn that id from a quorum, which needs a new packet, and members that still remember the pruned copy |

The last is the one left to try. Until then the mark is true about the order, and wrong only in implying a disk loss.

**Test.** `known_issue_m10_some_original_is_late_if_it_is_decided_after_a_gap_over_its_copy`.
