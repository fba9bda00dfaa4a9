# N8: removing the last token restored all default tokens

**Found by** a tester of the operator's tools (model-labelled).

**Symptom.** After the last `[[api.tokens]]` section was removed, the revoked admin token could publish again.

**Cause.** An absent list took the default, which names the three files that `init` writes.

**Fix.** In an `[api]` table, an absent list is empty, and the configuration is refused.

**Test.** `invalid_value_is_named_with_its_limit`.

**Cost.** A hand-written file with `[api]` and no token sections must list its tokens. `init` has always written them.
