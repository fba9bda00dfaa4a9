# M53: an original that is decided after a gap over its copy is `late` (open)

**Found by** the simulator's fault schedule 1101219 at a069a57, and traced by a developer (model-labelled). The seed passes since other fixes have changed its timing, but the cause remains.

**Symptom.** A returning node recorded a gap, delivered newer updates of an honest sender with an intact disk, and then one update from that gap, marked `late`.

**Cause.** A roster change made the sender sign the update again. The copy was delivered and pruned. The original stayed undecided for 24 s, and was decided just after the node had returned.
The other nodes recorded an alias. This one had never seen the copy.

**Not fixed.** The original is decided after the newer updates are delivered, so every outcome at that node breaks a promise. The first three were worked through on paper, and the last was built:

| Outcome | Problem |
|---|---|
| The newer updates wait for the original | Most replaced originals are never decided, and Byzantine votes can decide one at any time |
| No votes for a replaced original | An unreachable node may have delivered it, so totality needs them |
| A gap | The node cannot tell it from a message that was lost with a disk, which has no copy. It would skip an update that every member serves |
| An alias | `duplicate_of` would name a message that the client never got. The node must also learn that id from a quorum, which needs a new packet, and members that still remember the pruned copy |

**The attempt.** A head that would be late, while a newer chain of its sender has a gap, waited and asked the voters for their `duplicate_of` note. If more of them named one id than can be liars,
it became an alias of that id. If a quorum answered otherwise, it was late. In the scripted test, the original then became an alias of the skipped copy, and nothing was late. It was not kept:

- The node stored the update intact, but its only record of that sender was the newer update. A stream omits aliases, so a client would miss an update that it now gets with a mark.
- A reply to the original had no unverified link. By reading, streams replace that link with `duplicate_of`, so `links` would hold an id that the node never delivered. That breaks causal order, and shows no mark.
- By reading, a voter that delivered the original before the copy, or has forgotten both, names no id. The original would then still be late.
- By reading, nodes that have the same gap wait for each other's answers, so a message that was lost with a disk could wait forever.

The second and the last can be repaired, the others cannot. The mark stays: it is true about the order, and wrong only in implying a disk loss.

**Test.** `known_issue_m10_some_original_is_late_if_it_is_decided_after_a_gap_over_its_copy`.
