# U25 (open): after a roster change, every node hides an update that equals its sender's expired last one

**Found by** a tester of idempotency keys and retention (model-labelled), on real processes. It needs no fault, and release 0.3.0 has it too.

**Symptom.** A sender saved "closed", and another member's quota changed. Four age limits later the sender published "closed" with the same key, and got 201 with the pruned id.
Every node logged only an alias, so no client got the saved update.

**Cause.** `find_pruned_original` takes a message for a copy if its `prev` is the pruned tip, has an older roster version and has the same digest. Pruned tips never expire.

**Possible fix**, not tried. Give a pruned tip an expiry, like `PrunedUpdate::expires_at_micros`, or include the timestamp in its digest.

**Test.** `known_issue_u25_roster_change_hides_an_equal_update_after_the_age_limit`.
