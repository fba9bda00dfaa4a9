# U28 (open): an earlier id expires while its update is pending

**Found by** a tester of the fixes of release 0.4.0 (model-labelled), on real processes.

**Symptom.** With an age limit of 10 s, an update was signed again at a roster change, and stayed pending for 16 s. The id of its 202 then gave 404, and the retry of a pending reply that cited that id got 422. Its outbox id kept working.

**Cause.** Earlier ids and request digests are saved keys, which expire an age limit after they are written. The update's own key starts its lifetime only at the delivery.

| Option, none built | Why not |
|---|---|
| Write the entries again at the delivery | Nothing leads from an update to its earlier ids. A reverse entry for each would double what fills the share in [N24](bug-N24-earlier-ids-overfill-key-share.md), and would expire too. |
| Expire no key while an update is pending | A busy sender always has one, so its keys would never expire. |
| Stop the keys' clock while the outbox is stalled | Idempotency keys would outlive the age limit, so an equal update would be `saved` and reach nobody. |
| Keep these entries until the key of an update with a later timestamp has expired | It looks right. It needs that timestamp in the checkpoint, and a second rule for deleting key files. |

**Test.** `known_issue_u28_earlier_id_expires_while_its_update_is_pending`.
