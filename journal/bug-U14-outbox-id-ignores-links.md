# U14 (open): updates that differ only in their links share an outbox id

**Found by** a tester of the fix for U1 (model-labelled), of which it is a regression.

**Symptom.** A recovering node queues an update with the key and payload of a saved one, and other links. It fails with `key_reused`. The outbox id of
the saved update then reads `failed` and cannot be cited, and DELETE gives 204. After that DELETE the id reads `saved` for both clients.

**Cause.** The id binds no links, and the queue entry takes precedence. No fix was attempted. The fix for U1 stays, because U1 covered every payload.

**Test.** `known_issue_u14_updates_that_differ_only_in_links_share_an_outbox_id`.
