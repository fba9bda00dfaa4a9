# N8: removing the last token restored all default tokens

**Found by** a tester of the operator's tools (model-labelled).

**Symptom.** After the last `[[api.tokens]]` section was removed, the revoked admin token could publish again.

**Cause.** An absent list took the default, which names the three files that `init` writes.

**Fix.** In an `[api]` table, an absent list is empty, and the configuration is refused.

**Test.** `invalid_value_is_named_with_its_limit`.

**Cost.** A hand-written file with `[api]` and no token sections must list its tokens. `init` has always written them.

## The first fix was incomplete and refused valid files

**Found by** a tester of the clients (model-labelled), after the first fix.

**Symptom.** Without an `[api]` line the revoked tokens still returned. A released file with `[api]` and no token section stopped the upgraded node.

**Cause.** The file alone cannot show whether sections were removed or never existed.

**Fix.** The first fix is undone. A start with token sections creates `explicit-tokens.marker` in the data directory. With that file, `run` and `config check` refuse
a configuration without sections.

**Test.** `default_tokens_apply_only_to_a_node_that_has_never_listed_tokens`.

**Cost.** One empty file.

## The marker was lost with the data directory

A second marker now lies beside that directory, like the roster's backup: `token_removed_with_the_data_directory_is_refused`.

A file whose last section was removed under 0.2.0 has no marker. [deployment-faults](deployment-faults.md#removed-token-sections-n8) has the rule for it.
