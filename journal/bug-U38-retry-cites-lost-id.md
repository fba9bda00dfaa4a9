# U38 (partly fixed): after a disk loss, a retry that cites an earlier id gets `key_reused`

**Found by** a tester of keys and restores (model-labelled), on real processes of a069a57. It still showed at 878ee1f.

**Symptom.** A reply cited the message id of a pending update. Both were signed again and saved, and the sender's backup was restored. The identical retry of the reply got 422 `key_reused`,
which makes a client publish it again under a new key. The first id of the cited update got 404.

**Cause.** Replacements and request digests were only on the lost disk. The node compared an id that it could not resolve with the id of the copy, and took the difference for other content.

**Fix.** If the key's message came from peers and the request has an unknown link, the node compares the request with that message's header:

| Comparison | Answer |
|---|---|
| The same content and link ids, as for a link to a pruned alias | The message. This too was a 422 |
| Another payload, content type or number of links | 422 `key_reused` |
| Only the link ids differ, or the message is pruned | 500 `unverifiable_retry`, with the id of the message |

The error has its own code because a queued update that fails with `outcome_unknown` reads `saved` once a message has its outbox id, which omits the links.

**Rejected.** Returning the message if only unknown links differ, as the tester suggested. That confirms an update which cites something else, and which was never published.

**Still open.** The retry does not return its update, and the first id stays unknown. No surviving data ties that id to the copy: it hashes a header that no peer received, with a random
incarnation and a randomly adjusted timestamp, so it cannot be computed again. A fix needs the earlier ids or the request digest in the signed message, which is a new message format.
Without one, no fix is possible: a retry and a request that cites another lost message both name an id that nothing at the node or its peers mentions, and they need 201 and 422.
A link that cites the `outbox_id` is not affected while that update's key is known.

**Tests.** `retry_that_cites_an_id_which_was_lost_with_the_disk_is_neither_refused_nor_confirmed`, `queued_retry_that_cites_an_id_which_was_lost_with_the_disk_fails_as_unverifiable` and
`retry_after_a_disk_loss_that_cites_a_pruned_alias_returns_its_update` fail without the fix. `known_issue_u38_retry_that_cites_an_id_which_was_lost_with_the_disk_returns_no_update` shows the rest.

**Cost.** A new error code. After a disk loss, a reused key with an unknown link can get it instead of 422.
