# A10: a node that restarted while cut off refused a first Alert

**Found by** a tester of the fix of [A2](bug-A2-derivation-scans-the-log.md) (model-labelled), on real processes. Release 0.9.0 queued the alert.

**Symptom.** An `Alert` without references, written a minute before the restart, got 503 with `queue=true` until the node had a quorum.

**Cause.** Such an alert may be a replay, so its subject depends on the member's history. Derivation happened only at acceptance, and a cut-off node cannot know that it has all of its history.

**Fix.** The node queues the alert with tentative attributes, which are the stated ones and those that follow from the alert alone. The engine does not sign it. In the step that declares the index complete, the node derives each such alert in the order of the outbox, stores the result and lets the engine sign. The outbox id stays, because the digest covers only what the client stated.

| Option | Result |
|---|---|
| Derive from the local log | Rejected. Offline, a restored disk looks intact, and a replay would then hide its live revision |
| Append `,SENT` to the subject | Rejected. It hides nothing, but revives a superseded alert, and makes a subject depend on recovery |
| Store a flag with the queued update | Rejected. 0.9.0 must read the outbox |
| **Hold it in memory, and after a start hold every queued alert until it is parsed** | No format changes. After a rollback, 0.9.0 signs the tentative attributes, which are its own |

A revision still gets 503 there. Its links and its cancellations depend on the history too, and cancellations that are added later could follow, and end, a newer update of their subject.

**Tests.** `alert_that_is_queued_offline_gets_its_subject_from_the_complete_history` in `revisions.rs` queues a superseded, a current and a new alert, with an intact disk, an empty one, and a further restart. The model of A1 now queues its replays at recovering nodes.
`chain_of_unsaved_revisions_has_one_subject` had stopped covering unsigned revisions. It now keeps them unsigned behind a link, and asserts that.

**Cost and limits.** The alert, and the updates behind it, wait for the index after the fence: one pass of its follower, every 250 ms. As for any wait for the state, it fails with `state_incomplete` after 60 s with a voting quorum.
After a further restart, a stated subject that equals the derived one counts as derived, so a superseded alert loses it.
