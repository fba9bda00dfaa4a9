# A12: an alert stayed current after its first revision was deleted

**Found** by reading, with the fix of [A1](bug-A1-revision-hides-live-alert.md) (model-labelled), and then reproduced.

**Symptom.** A cut-off node queued an `Update` of an alert, and then a second `Update` or a `Cancel` of the same alert. The operator deleted the first. The second was saved, and the alert stayed current.

**Cause.** A revision ends an alert by taking its subject. The second one found that done by an unsaved update, and nothing derived it again when that update was gone.

**Fix.** The node notes each revision that it accepts beside an unsaved sibling. Once the revision is saved and no sibling is unsaved, it adds the cancellations that a retry would add. After a start, it checks every restored revision with a derived subject, because the outbox does not name siblings.

| Other option | Why not |
|---|---|
| The second revision cites the first | Deleting a mistake would fail its correction, and so hide a live alert |
| Add the cancellation in the DELETE | It misses failures, and a merge's cancellations fail only later |
| Cancel every entry that any revision references | It would publish for revisions without `derive`, and for the history of 0.9.0 |

**Test.** `revision_ends_its_alert_although_an_earlier_sibling_is_deleted` fails without the fix.

**Cost and limits.** The cancellation follows the revision by one pass of the index, at most 250 ms. A restart within that time loses it, as does one before a sibling with a chosen subject is saved. Publishing the sibling again then ends the alert.
