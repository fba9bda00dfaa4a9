# R5: a stolen key outlived its rotation

**Found by** testers of consistency and of the operator's tools (model-labelled), on real processes. The discarded update was found by reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The new key signed a thief's message | A discard released the message and its origin mark, and kept the ready vote. The next start took any unmarked vote for a client's damaged message, fetched it and signed it again | Only a message that the log still holds and cannot read counts as damaged (`Recovered::unread_messages`, `Record::Unsaved`) | `forged_message_of_which_only_a_vote_remains_is_not_taken_for_an_update` |
| The new key got 403 | The log's last incarnation counted whichever key had opened it | It counts only if its roster version lists the present key | `incarnation_of_a_stolen_key_does_not_limit_the_new_key` |
| A retry got 422 after a thief copied its key hash | Only the first delivery with a key was compared | A client's update takes precedence over any other with its key; see [U7](bug-U7-update-identity.md) | `key_of_a_client_takes_precedence_over_forged_ones` |
| A pending update vanished | A superseded message was discarded from the log while no valid key could sign it again, and a gap closed pending slots silently | The content is kept as a displaced message. An update in a gap is saved if the gap's id covers it, and fails otherwise | `pending_update_that_a_stolen_key_supersedes_survives_until_the_rotation` |
| A replaced key vouched for itself | Old keys were echoed as ancestors | Only the current roster version is echoed; see [R8](bug-R8-roster-change-blocks-sender.md) | The tests of R2 |
| A revoked key was listed again | Only adjacent versions were compared | `roster sign` and `roster apply` compare with every earlier version | `sign_refuses_a_key_that_an_earlier_version_retired` |

Retired authorities are in the entry for R6.

**Rejected.** Keeping the origin bits while a vote remains would not help logs that have lost them already, nor a vote for a version whose message was never stored.
Signing again only marked messages would lose the pending updates of both released formats, which mark only those from peers.

**Cost.** One record of 62 bytes per own message, in log format 3.
