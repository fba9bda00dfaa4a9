# Q43: a filtered subscriber gets a gap whose messages another node retains

**Found by** a tester of the clients (model-labelled), on real processes.

**Symptom.** With `--content-type`, `subscribe` prints a node's recorded gap up to the first match, although another listed node retains all of it. No matching record is lost. Release 0.5.0 prints every recorded gap.

**Cause.** The search of [Q38](bug-Q38-subscriber-takes-recorded-gap.md) keeps the filter, so it cannot distinguish a message that does not match from one that is not served.

**Rejected, by reading.** A search without the filter leaves the first node for messages that the client does not need. Those do not advance the checkpoint at once, so the first node stays excluded,
and a later gap of the second node would hide matching records that the first one serves. That is worse than a false gap.

**Test.** `known_issue_q43_filtered_subscriber_gets_a_gap_that_another_node_serves`.

**Closed** by [a subscriber reports a recorded gap](subscriber-reports-gaps.md), which deleted the search and the tests named here.
