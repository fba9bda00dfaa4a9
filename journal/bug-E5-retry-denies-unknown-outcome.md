# E5: A second error denied that an update may be published

**Found by** a tester of release 0.9.0 (model-labelled). A publish lost its responses, and the call with `remaining` then got a refused connection. Its `is_outcome_unknown` was false, although the update was saved.

**Cause.** Each call counted only its own attempts. The earlier call had recorded its attempt in `first_attempt`.

**Fix.** An update with `first_attempt` counts as possibly published, in `publish_batch` and in `publish_with_retry`, which had the same mistake.

**Cost.** A program that sets `first_attempt` before its first call now gets an unknown outcome for a plain refusal too. The client cannot tell that from a call after a crash.

**Tests.** `refusal_of_an_update_with_first_attempt_has_an_unknown_outcome`, and `test_error_after_a_lost_response_has_what_a_retry_needs` with real nodes.
