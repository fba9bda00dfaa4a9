# U23 (open): a node that was stopped hides a new update that equals an expired one

**Found by** a tester of idempotency keys and retention (model-labelled), on real processes. Release 0.3.0 has it too.

**Symptom.** A sender saved "closed" and then "open". One reader was stopped for 1.5 age limits. The sender published "closed" again with the expired key, and got a new id.
The reader made it an alias, so its clients' last record stayed "open". That breaks totality, and the rule that an equal update after the age limit is a new one.

**Cause.** `poll_key_use` takes any retained equal delivery for the original. Only the remembered pruned updates are compared by timestamp. Age is running time, so
downtime keeps the first delivery retained. By reading, so do a later catch-up and a longer `max_age_hours`.

**Possible fix**, not tried. Compare the timestamps of a retained original too, and index the new use so that its own copies are found.

**Test.** `known_issue_u23_node_that_was_stopped_hides_an_equal_update_after_the_age_limit`.
