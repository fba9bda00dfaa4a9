# Q35: the Rust client took a proxy's 503 for proof that nothing was published

**Found by** a tester of the clients (model-labelled), by reading, and then shown with a mock server.

**Symptom.** `Error::is_outcome_unknown` was false, so a caller could publish again with a new key and repeat the update.

**Cause.** Some proxies answer 503 when the connection to the node breaks after the request.

**Fix.** Only a 503 with the node's error code is a refusal. The console already had that rule.

**Test.** `refusal_after_a_lost_response_has_an_unknown_outcome`, whose new case fails without the fix.
