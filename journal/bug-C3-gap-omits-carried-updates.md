# C3: a gap over carriers names no update, and a cancelled closure returns

**Found by** independent tests of release 0.9.0 on real processes (model-labelled). The fault schedules had shown two forms earlier: the `late` record of precondition 4, and M77.

**Symptoms.**

- A node skipped five saved updates, and none of its gap lines contained their `origin_seq`. A client that read the gap's range from an archive got none of them.
- Two voters that were ready for "closed" returned after its carrier and its cancellation were pruned. Their votes decided the original slot, and a node with the gap served "closed" again, with or without the mark `late`.
- A node that rebuilt its state answered 503 until the sender published again, because its peers with such a gap had recorded no original.
- M77: a reply failed after 60 s, because members with such a gap reported that they lacked its link.

**Cause.** A gap over carriers closed their slots and left the recorded updates as they were. The node guessed the skipped originals only when a later message cited one.

## Fix

The answer to a search now names the updates in each searched chain of carriers: its last carrier, and the last original of each chain of originals in it. The log already kept that carrier's original forever.
An honest sender carries consecutive updates, so the searching node counts back to the end of its own gap. If `feedback_threshold` members of its sample then agree, it appends a gap over those updates before the gap over the carriers, in one batch.
The gap's log record stores its last original, so a member that has only the gap names the updates too.

If too few agree, the guess remains. An original below such a gap that is decided after a newer update now becomes a gap, and no `late` record. Precondition 4 is therefore removed for every mix of releases.

| Option | Why not |
|---|---|
| Report the original with the pruning floor, and take the `feedback_threshold`-th highest | The floor and the original would be ranked separately. Liars could raise the floor to an honest member's, and leave the original at a lower member's. A gap also often ends below the floor, where a holder's part starts |
| Report the present ends of the sender's chains | They include updates of later carriers that members still serve |
| A new packet kind | It can be lost while the answer to the search arrives, and would need its own deadline. The search already waits for every reachable member |
| Wire version 9, and no guess once a roster requires it | Honest members can disagree about a hostile sender's carriers, which need not be consecutive. Without the guess, an honest reply to such an update would wait forever. An appended field needs no roster change either |
| Name the last id too | A link to it would count as verified at a node that never had the update |
| Hide the gap over the carriers from clients | For a hostile sender, it can be the only sign of a skipped update |

**Compatibility.** Release 0.9.0 ignores the appended field, and the original in the gap's record, which uses the slot that was `None` for gaps. Among its nodes, an uncited update can still be in no gap line. So can one whose carriers a member skipped under that release.

**Cost.** About 20 bytes per searched chain of carriers in each answer, and 32 bytes forever per skipped chain. There is no new packet or wait.

## Checks

The oracle lost limit 4, `Gap::may_contain`, which let a gap over carriers excuse every earlier update of its sender, and the exemption for a subscriber's gap over a carrier.
Removing that for hostile senders too was wrong. One of the first 550 schedules had five carriers of a `lie-carrier` member that held no consecutive updates, so nobody named them. The totality rule keeps the old reading for Byzantine and stolen keys.
`regressions/carrier_gaps.rs` has three tests, and the mutation check disables each of the two rules. The test of M77 now passes, and the four cases on real processes pass.
