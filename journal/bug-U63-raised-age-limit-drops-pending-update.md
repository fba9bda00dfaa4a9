# U63 (partly fixed): a raised age limit dropped a pending update

**Found by** a tester (model-labelled), on real processes. Releases 0.4.0 and 0.5.0 have the loss. The fix of [U58](bug-U58-saved-update-reads-pending.md) had spread the wrong state to the listing and the lookup by message id.

**Symptom.** An update repeated an expired key and its content, and was pending when `max_age_hours` was raised. It then read `saved`, and after a roster change it was never sent.

**Cause.** Under the new limit the first update's key was valid again, so that update counted as a saved copy of the pending one.

**Fix.** The sender applies the receivers' rule from `history/copies.rs`, which needs no age limit: a message with another timestamp that descends from the saved one, or from its alias, is a new update.
This covers lookups, retries, links and the replacement at a roster change.

**Rejected, on paper.** Recording at each signature that the key had expired: the log does not show expired keys, so every update would need that record. Comparing the time of the delivery with
the pending message's timestamp: a clock step would turn a retry into a second update.

**Still open.** The descent is unknown if the log lacks the first message of an incarnation between the two, which the size limit can prune while the key's entry stays in its file.
The age limit can prune it too: a second tester lost the update on real processes by killing the node within 0.3 s of that, but not after 1 s. Release 0.5.0 does the same.
The sender then assumes a copy, as before. By reading, the same holds for a failed update whose incarnation starts with another undelivered message.
It also holds, by reading, if the first update is stranded and the sender has not delivered its copy yet ([U68](bug-U68-second-stranded-update-with-one-key.md)).
Assuming a new update instead would repeat retries after a disk loss.

**Tests.** `pending_repetition_of_an_expired_key_is_sent_after_the_age_limit_is_raised` failed before the fix. `known_issue_u63_*` shows the rest. No test has the descent from an alias.

**Cost.** If an undelivered message has the key of a saved one, a lookup reads that key again. If their timestamps differ, it also reads one message for each incarnation between them.
