# A9: an identical retry got `key_reused` after an upgrade or a rollback

**Found by** a tester of the fixes of [A1](bug-A1-revision-hides-live-alert.md) to A6 (model-labelled), on real processes of both releases.

**Cause.** Release 0.9.0 recognizes a retry by what it derives: the content type, the attributes and the links. The fixes changed all three.

## Upgrade: fixed

**Symptom.** An alert as `application/xml`, a map as `text/plain` and a map with an unlocated feature got 422. Only an indexed alert was compared with its first attempt.

**Fix.** What 0.9.0 derived for those follows from the request alone: nothing under a generic type, and for a map the box of its vertices. The node builds that request too, and answers with the earlier update if the engine has one for it. It adds no cancellation then, because 0.9.0 gave such a revision no subject.

Copying the unstated fields from the earlier update was rejected. It needs that update, which may be pruned before its key, and it would accept a second request that omits a stated subject or box.

A review found one more case. An alert that did not wait for the index, or was held until after it, got `key_reused` if its first attempt was not indexed yet. It now gets 503, which clients retry.

**Tests.** `retry_matches_a_document_for_which_release_0_9_0_derived_other_attributes` in `revisions.rs`, and the one after it.

**Cost.** A map's coordinates are visited twice, and such a request has one more lookup of its key. A document that 0.9.0 accepted and this release finds invalid, by its `crs` or as empty XML, gets `invalid_payload` on a retry.

## Rollback: open

**Symptom.** 0.9.0 answers 422 to the retry of a document for which it derives something else: a sibling, a revision of an unknown alert, an `Update` that inherits a priority or a box, and the kinds above. Nothing is lost or published twice, and the error names the first update.

**Why this release cannot fix it.** A client retries when it has no answer, which mostly means that the update is still in the outbox. For such an update, 0.9.0 computes both fingerprints from the stored header, and accepts either:

| Fingerprint | Equal if |
|---|---|
| `content` | The signed type, attributes and links are those that 0.9.0 derives. Those are the bugs A1, A3, A5 and A6 |
| `request` | The first half of the stored digest is that of 0.9.0's request, and a keyed hash of the digest under the signed attributes equals the one under 0.9.0's attributes. Only the second half is free, so this is a search for a 64-bit preimage |

No other stored field enters the comparison. 0.9.0 first looks under the key without a token, but an entry there would refuse every other token's use of that key.

For an update that is already saved, 0.9.0 reads the fingerprints from the saved key, so this release could store the `content` that 0.9.0 would compute. That was not built. It needs a permanent copy of the old derivation and its polygon rules, and a new outbox field to carry the value until the update is saved. It would still miss the unsaved updates, and keys that are fetched after a disk loss.

**Test.** `known_issue_release_0_9_0_recognizes_the_retry_of_a_revision` sends the request that 0.9.0 derives.

## Upgrade with a pruned revision: open

A tester of 31a25415 (model-labelled) got `key_reused` for the retry of a CAP revision that 0.9.0 had saved and pruned. Both fingerprints of its key cover the derived links and attributes, which only the record has.
Accepting any alert under that key would answer other content with the first update. The error names that update.
