# U11: a refused retry was reported as "not published"

**Found by** a tester of the clients (model-labelled).

**Symptom.** A node crashed during a publish and restarted with a new token secret. `publish` printed only the 401, without its random key, and
`publish.py` printed "not published". Every node delivered both updates.

**Cause.** The retry loops returned only their last error.

**Fix.** `publish_with_retry` returns `Error::OutcomeUnknown`, with the key, if a definite error follows an attempt that may have succeeded. The command
and the example name the key. `publish` also fails if its queued update disappears while it waits, where it used to report `queued`.

**Tests.** `refusal_after_a_lost_response_has_an_unknown_outcome`, `publish_fails_if_its_queued_update_is_deleted_and_verify_reads_the_outbox`.

**Cost.** A Rust program that matches `Error` exhaustively needs one more arm.
