# A17: the node added a cancellation again that the operator had deleted

**Found by** a tester's reading (model-labelled), and then reproduced.

**Symptom.** A cut-off node queued a revision of several alerts, and its automatic cancellations. The operator deleted one. Once the revision was saved, that alert ended anyway.
A restart alone no longer caused this. It took a retry before the deletion, or another referenced alert that an earlier unsaved update ended.

**Cause.** The note of [A12](bug-A12-deleted-revision-leaves-alert.md) stood for all references of the revision. A retry also took its own first attempt for an earlier unsaved update, and so left a note.

**Fix.** The note lists the references that were left to updates before the revision, and the check cancels only those. A retry after the deletion still adds the cancellation, as documented.

**Test.** `deleted_cancellation_is_not_added_again_without_a_retry` fails without the fix, in its case of a retry.

**Cost.** Up to 2 bytes per such reference in the note, whose format no release has.
