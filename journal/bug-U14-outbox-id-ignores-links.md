# U14 (open): updates that differ only in their links share an outbox id

**Found by** a tester of the fix for U1 (model-labelled), of which it is a regression.

**Symptom.** A node that has lost its disk queues an update with the token, key, payload and content type of a saved one, and other links. It fails with `key_reused`. The outbox id of
the saved update then reads `failed` and cannot be cited, and DELETE gives 204. After that DELETE the id reads `saved` for both clients.

**Cause.** The id binds no links, and the queue entry takes precedence. An outbox id must be computable from the request at a node without history, and from every signed copy.
The links have no form that both have: a request may cite an outbox id, and signing again replaces message ids.

| Option | Result |
|---|---|
| Bind the link ids | Built. It fixes this case, but a queued reply to a queued update then gets 404 once it is saved: `queued_updates_survive_a_restart_and_are_signed_in_order` failed. |
| Bind the number of links | Not built. It would pass the test and leave the likely case, one text in reply to two messages. |
| Give each queued update its own id, and keep a table from it to the message | Not built. The table is lost with the disk, so a saved reply could read 404, and a plain retry would get a second outbox id. Both need no misuse of a key. |
| Add a hash of the links only to the id of a queued reply, and ignore it once that is signed | Not built. The id would change at signing, and a deleted update would still read `saved`. |
| Let the saved message take precedence | That is U1: the update that is never sent reads `saved` at once. |

**No fix is possible with this message format.** A node with an empty disk and no peers must give a retry its earlier outbox id, so the id is a function of the request. If that function covers the links,
the node must later decide from the signed message alone whether the id is its own. That message lacks the id which the request cited if the link was signed again, as in [U38](bug-U38-retry-cites-lost-id.md).
The node then either answers 404 for a saved update, or ignores the links, which is this bug.

**Test.** `known_issue_u14_updates_that_differ_only_in_links_share_an_outbox_id`.
