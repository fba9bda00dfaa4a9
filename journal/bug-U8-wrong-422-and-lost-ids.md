# U8: 422 for a valid request, and earlier ids lost in a crash

**Found by** the testers of the storage layer and of the clients (model-labelled).

| Symptom | Cause | Fix |
|---|---|---|
| An identical retry got `key_reused` once the update that it cited by outbox id was pruned | The outbox id no longer resolved | It resolves through the saved key, which outlasts the message |
| A link to an own update got `unknown_link` if that update was saved during the request | The log was searched before the engine, against the direction in which a message moves | One job on the engine thread searches the engine and then the log |
| A crash after signing again lost the earlier id | A separate file was written up to 100 ms later | The log has the pair, and the API reads it from there |

**Tests.** `retry_succeeds_after_the_update_that_it_cites_is_pruned` and
`outbox_crashes.rs`, which follows every reported id across each fault. The race on links is shown only by a script with slowed reads.

**Cost.** A link that is unknown costs one index search on the engine thread.

**Open.** A tester of these fixes (model-labelled) still got `key_reused` for a retry whose link is an earlier message id of a pruned update, or an
outbox id beyond the age limit. `resolve_link` should return the replacement's reference. No fix was attempted:
`known_issue_u8_retry_is_refused_after_the_replacement_of_its_link_is_pruned`.
