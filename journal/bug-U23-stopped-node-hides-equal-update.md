# U23 (partly fixed): a node that still has an expired update hides a new, equal one

**Found by** a tester of idempotency keys and retention (model-labelled), on real processes. Release 0.3.0 has it too.

**Symptom.** A sender saved "closed" and then "open". One reader was stopped for 1.5 age limits. The sender published "closed" again with the expired key, and got a new id.
The reader made it an alias, so its clients' last record stayed "open". A longer `max_age_hours` at the reader does the same without any fault.

**Cause.** A node took any retained delivery with the same digest for the original. The answer thus depended on what the node happened to retain, as in [U25](bug-U25-roster-change-hides-equal-update.md).

**Fix.** `history/copies.rs` decides from two fields that the sender already signs. A message that is signed again keeps its `timestamp`. One with another timestamp that descends from the earlier
message through `prev` is new, because its sender had that message and found its key expired. Only a message that bypasses the earlier one can be a retry after a disk loss, and only within the age limit.
Further equal updates are indexed by digest and timestamp, so that each copy finds its own original with a constant number of lookups.

| Rejected, on paper | Why |
|---|---|
| Sign the sender's age limit, or a number for each use of a key | The header has no free field, and every released verifier refuses another version. The sender has also forgotten the earlier use. |
| Put a period of the clock into the key hash | A retry after a disk loss would be a new update whenever a period ends in between, and outbox ids would change. |
| Compare only timestamps with the receiver's age limit | It leaves the case without a fault: a receiver whose limit is longer than the sender's. |
| Index the last use of a key | Cached lookups would go stale, and a copy of an earlier use would be missed. |

**Still open.** A node that has pruned the first update by size, remembers it, and has a longer age limit than the sender hides an equal update of a later incarnation. After a step back of the sender's clock, so does any node that remembers it, unless [the sender does too](bug-U39-clock-step-hides-equal-update.md).
Its signed fields equal those of a retry by a sender that lost its disk and skipped the first copy in a gap, which must be an alias. Applying the rule of `prev` there would only trade the two.
A later tester showed the same without pruning: if the first update was lost with a disk and delivered `late`, the sender's chain bypasses it, so a node with a longer age limit takes the new one for a retry.
That is the reverse of [U45](bug-U45-retry-repeats-update.md), and its test is `known_issue_u23_node_with_a_longer_age_limit_hides_an_update_that_bypasses_an_equal_one`.

**Attempts.** Each of these was built, and passed the tests of its case:

| Rule | Fixes | Fails |
|---|---|---|
| A message that descends from a pruned one is new | The pruned cases | `retry_that_descends_from_its_skipped_original_is_an_alias_where_that_is_remembered`: a repeat with equal limits |
| A message that bypasses an equal one is new | The `late` case | `retry_after_a_disk_loss_is_one_message_and_links_to_both_copies_resolve`: a repeat after an ordinary disk loss |
| A message that descends from a retained one is an alias within the age limit | The repeated retry | `equal_updates_are_records_at_a_node_with_a_longer_age_limit`: a hidden update |

**No rule at the receiver can fix it.** In each row, the two cases can give the receiver the same settings and the same signed messages, and need opposite answers. They differ only in the sender's age limit, its clock or its lost disk.
A fix needs a signed field for that, which is a new message format that every released verifier refuses. The sender cannot refuse the request instead: it knows neither the receivers' limits nor a key that it has lost.

**Tests.** `equal_update_after_the_age_limit_is_a_record_at_a_node_that_was_stopped` and the three tests in `reused_keys.rs` failed before the fix.
The tests `known_issue_u23_node_*` show the rest: after a restart, a roster change, a clock step and a `late` delivery.

**Cost.** A message whose key is in the log takes three more index lookups, and one header read for each incarnation since an equal one. That was not measured. A retry after a disk loss is now a record in two rare cases, by reading:
at a node that retains the first copy but was offline for the sender's whole search, and if the node also retains earlier uses of that key, one of them a later use with the same content.
An independent checker (model-labelled) reproduced the first in the simulator: `known_issue_u23_retry_is_a_second_record_if_its_sender_has_skipped_the_first_copy`.
