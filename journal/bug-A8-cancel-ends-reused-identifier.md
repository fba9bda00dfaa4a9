# A8: a Cancel ended a later alert that had reused an identifier

**Found by** a tester of the fix of [A1](bug-A1-revision-hides-live-alert.md) (model-labelled), on real processes. Release 0.9.0 has the bug too.

**Symptom.** Alert x was revised by y, and a new alert for another area was called x again. A `Cancel` of the first x and of y ended the new alert as well, without a warning.

**Cause.** A revision ended every alert with a referenced name that was sent before the revision itself. The time in the reference was ignored.

**Fix.** A reference designates the alerts that were sent up to its own time. The ending, the test for a superseded alert and the links all use `resolve_reference`.

Comparing only with that time would stop the `Cancel` of a sender that writes a wrong time zone into its references, which 0.9.0 accepted. A reference therefore also designates the first use of its name, which the node knows from its own alerts and from the revisions that reference them.
A sender that gives every revision the first alert's identifier and references only the first time keeps its chain too.

**Tests.** `revision_ends_no_later_alert_that_has_reused_the_identifier` in `revisions.rs`, and the one after it for the two tolerated kinds of sender.

**After pruning.** If the node had pruned the first x, which had no revision, a late reference to it looked like one with a wrong time, and ended the second x. The node now stores the first use of an identifier with the [revisions](bug-A11-replayed-alert-applies-again.md) when it is reused.
Storing every alert would have halved the revisions that fit. `reference_to_a_pruned_alert_ends_no_later_one_that_has_reused_the_identifier` fails without it. The limits of that store apply.
