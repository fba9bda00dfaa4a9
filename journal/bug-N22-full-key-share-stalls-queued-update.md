# N22: a node without room for keys neither sends nor fails a queued update

**Found by** a tester of idempotency keys and retention (model-labelled), on real processes. It is a regression of the fix of N15.

**Symptom.** A node whose keys filled their share answered 202 `queued` during its recovery. It became `ready`, and the update stayed `queued` without an error, which lasts
until keys expire. The status had no problem and the log no line. That breaks the outbox promise.

**Cause.** `enqueue` does not check `count_free_keys`, and the outbox signer takes every 429 for temporary.

**Fix.** The signer records `keys_full` as the update's failure, which a direct publish would have got too. The update keeps its payload, and a retry replaces it.
Refusing it in `enqueue` would not suffice, because the catch-up can fill the share afterwards.

**Test.** `node_without_room_for_a_key_fails_a_queued_update` failed before the fix. On four real processes, the tester's update became `failed`, with a warning in the log.

**Cost.** The update fails even if keys expire a moment later. A full share is still no problem in `/v1/status`.
