# U25: after a roster change, every node hides an update that equals its sender's expired last one

**Found by** a tester of idempotency keys and retention (model-labelled), on real processes. It needs no fault, and release 0.3.0 has it too.

**Symptom.** A sender saved "closed", and another member's quota changed. Four age limits later the sender published "closed" with the same key, and got 201 with the pruned id.
Every node logged only an alias, so no client got the saved update.

**Cause.** `find_pruned_original` takes a message for a copy if its `prev` is the pruned tip, has an older roster version and has the same digest. Pruned tips never expire.

**Fix.** The digest of a pruned tip now includes the interval of its timestamp, so only a message that was signed again matches it; see [U23](bug-U23-stopped-node-hides-equal-update.md).
A first fix in release 0.4.0 took the expiry from the remembered updates, and missed every tip that was not among them, such as an alias.

**Tests.** `equal_update_after_the_age_limit_and_a_roster_change_is_a_record` failed before the first fix, and `update_that_equals_an_expired_alias_is_a_record_after_a_roster_change` before the second.

**Cost.** A tip that an earlier release has pruned matches nothing. Its copy is an alias only if the node also remembers the update, which release 0.4.0 normally does.
