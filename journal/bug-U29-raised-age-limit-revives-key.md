# U29: a raised age limit revives an expired key over its later use

**Found by** a tester of the operator's tools (model-labelled), on real processes. It needs no fault.

**Symptom.** A key was used for "closed" and, after its expiry, for "open". After `max_age_hours` was raised, the retry of "open" got 422, its outbox id 404, and a reply to it cited "closed".

**Cause.** An expired entry stays in its file for up to an eighth of the age limit. Under the new limit it was valid again, and the first entry won.

**Fix.** That of [U24](bug-U24-disk-loss-restores-expired-key.md): the later use wins. A key that was not used again is valid under the new limit, as that limit says.

**Test.** `raised_age_limit_revives_no_key_that_was_used_again` failed before the fix. It covers the merge too.
