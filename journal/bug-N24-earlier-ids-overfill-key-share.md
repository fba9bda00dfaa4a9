# N24 (partly fixed): roster changes during a backlog overfill the key share

**Found by** a tester of idempotency keys and retention (model-labelled), on real processes. Release 0.3.0 exceeds the size limit too, but keeps publishing.

**Symptom.** A sender with 8 MiB had 2,976 pending updates during 25 roster changes. Its key files then held 10.2 MiB, and every new update got 429 `keys_full`, which lasts until they expire.

**Cause.** Each roster change signs the whole backlog again, and `replace_orphans` saves a key for each earlier id. No limit applies to those.

**Fixed in part.** A full share showed nowhere but in the refused requests. It is now the problem `keys_full` in the status, the log and the metrics.
`full_key_share_is_a_problem_until_the_limit_is_raised` failed before that.

**Still open.** Every id that an update has had must lead to it, and an id is a hash, so each takes room. Only fewer signatures would help.

**Built and reverted.** Saving no entry for a message that was never sent did not make the test pass. It also broke the path from an earlier id to the latest copy:
`reply_cites_the_copy_of_an_update_that_is_signed_again_during_the_request` and `retry_with_an_unresolved_link_returns_its_update_after_that_was_signed_twice_more` failed.
Since the fix of [U28](bug-U28-earlier-id-expires-while-pending.md), the age limit of these entries starts at the delivery of the backlog.

| Option, on paper | Why not |
|---|---|
| Save only the ids that were sent or shown to a client | A client that lists the outbox sees them all. |
| Drop the earlier ids once the share is full | A 404 for a pending update is a wrong answer, and the publisher needs them to recognize its own messages. `keys_full` is an explicit error. |
| Leave them out of the share | That is release 0.3.0: the node exceeds its size limit without a bound. |
| Sign only the send window again, and the rest as it advances | It would leave about one earlier id per update. But the outbox is ordered by `seq` and is one chain, so a new update could not be signed behind those that wait. |

**Test.** `known_issue_n24_earlier_ids_of_pending_updates_overfill_the_key_share` shows the refusal after 300 updates and 10 changes. It does not measure the files.
