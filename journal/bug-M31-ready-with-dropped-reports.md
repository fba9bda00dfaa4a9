# M31: a wiped node was ready before it had every chain

**Found by** a tester of the core (model-labelled), on real processes.

**Symptom.** After 330 roster changes under load, a node with an empty disk was `ready` with 2,055 of 2,992 chains, and answered 404 for updates that every peer had.

**Cause.** A node keeps a bounded number of each voter's reports for unknown chains, and asks for the dropped ones when there is room. The recovery counted such a voter as having sent its whole state.

**Fix.** A voter counts only once it has sent a whole stream of which no commit or report was dropped. The same applies to the quorum that lets a sender sign again after an outage.

**Test.** `wiped_node_is_not_ready_before_it_has_more_chain_tips_than_it_tracks_at_once`. Without the fix, the node was ready with 5,112 of 10,800 messages.
With it, the tester's script found all 2,145 chains at each of three wipes.

**Cost.** Such a recovery lasts 2 s longer for each further round of reports, and the node does not vote meanwhile.
