# N22 (open): a node without room for keys neither sends nor fails a queued update

**Found by** a tester of idempotency keys and retention (model-labelled), on real processes. It is a regression of the fix of N15.

**Symptom.** A node whose keys filled their share answered 202 `queued` during its recovery. It became `ready`, and the update stayed `queued` without an error, which lasts
until keys expire. The status had no problem and the log no line. That breaks the outbox promise.

**Cause.** `enqueue` does not check `count_free_keys`, and the outbox signer takes every 429 for temporary.

**Possible fix**, not tried. Refuse the update with `keys_full`, or fail it, and report a full share as a problem.

**Test.** `known_issue_n22_node_without_room_for_a_key_neither_sends_nor_fails_a_queued_update`.
