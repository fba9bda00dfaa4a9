# U25 (partly fixed): after a roster change, every node hides an update that equals its sender's expired last one

**Found by** a tester of idempotency keys and retention (model-labelled), on real processes. It needs no fault, and release 0.3.0 has it too.

**Symptom.** A sender saved "closed", and another member's quota changed. Four age limits later the sender published "closed" with the same key, and got 201 with the pruned id.
Every node logged only an alias, so no client got the saved update.

**Cause.** `find_pruned_original` takes a message for a copy if its `prev` is the pruned tip, has an older roster version and has the same digest. Pruned tips never expire.

**Fix.** A pruned tip is normally also among the remembered updates, which have an expiry. `find_pruned_original` now respects it. No format changes.
On five real processes, the tester's update was then a record at every node.

**Still open.** A tip without such an entry never expires: an alias, one that an earlier release pruned, or one that the bounded selection has dropped. That needs an expiry in `PrunedTips`, a format change.

**Tests.** `equal_update_after_the_age_limit_and_a_roster_change_is_a_record` failed before the fix. `known_issue_u25_roster_change_hides_an_update_that_equals_an_expired_alias` shows the rest.
