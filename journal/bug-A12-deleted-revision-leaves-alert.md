# A12: an alert stayed current after its first revision was deleted

**Found** by reading, with the fix of [A1](bug-A1-revision-hides-live-alert.md) (model-labelled), and then reproduced.

**Symptom.** A cut-off node queued an `Update` of an alert, and then a second `Update` or a `Cancel` of the same alert. The operator deleted the first. The second was saved, and the alert stayed current.

**Cause.** A revision ends an alert by taking its subject. The second one found that done by an unsaved update, and nothing derived it again when that update was gone.

**Fix.** The node notes each revision whose alert is ended only by unsaved updates, in the batch that accepts it. Once the revision and those updates are saved or gone, it adds the cancellations that a retry would add.

The first version kept the note in memory, guessed it after a start, and saw only CAP revisions as siblings. A tester lost the cancellation in three ways: a restart right after the save, a restart with a stated subject, and a deleted plain cancellation.

| Other option | Why not |
|---|---|
| The second revision cites the first | Deleting a mistake would fail its correction, and so hide a live alert |
| Add the cancellation in the DELETE | It misses failures, and a merge's cancellations fail only later |
| Cancel every entry that any revision references | It would publish for revisions without `derive`, and for the history of 0.9.0 |

**Tests.** `revision_ends_its_alert_although_an_earlier_sibling_is_deleted` fails without the fix, and `revision_with_a_stated_subject_ends_its_alert_after_a_deleted_cancellation_and_a_restart` with the first version.

**Cost.** The cancellation follows the revision by one pass of the index, at most 250 ms.
