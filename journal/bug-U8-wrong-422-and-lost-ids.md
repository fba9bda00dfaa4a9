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

## Retries whose links are gone

A tester of these fixes (model-labelled) and the promise check still got `key_reused` for a retry that cited an alias or an earlier id of a pruned update, or an outbox id beyond the age limit.

**Cause.** The saved digest has the first copy of each link. A retry had to resolve its links to those again, through data that expires before its own key.

**Fix.** If a request's links may differ from those first copies, the log saves the digest of the request as the client sent it, bound to the id of its message. A copy of a reply
points to the message that it replaces. Only a retry that would get 422 reads these entries.

**Rejected.** Resolving an earlier id to its replacement covers neither aliases nor expired outbox ids. Ignoring a link that does not resolve would answer 201 to other content.
An entry that is not bound to a message would answer for whichever update has the key after a failure.

**Tests.** `retries.rs` in the node, and `retry_with_an_unresolved_link_returns_its_update_after_that_was_signed_twice_more`.

**Cost.** About 210 bytes for each such request, and for each reply that is signed again. The entry expires an age limit after the request, which is earlier than the key by the time that the update was pending.
Requests that release 0.3.0 answered have none.
