# U12: a revoked node answered a publish with `pending` for a failed update

**Found by** a tester of the clients (model-labelled).

**Symptom.** The outbox said `failed`, while the waiting publish and every retry got `pending` and exited with 0.

**Cause.** Only lookups added the node's send error to a receipt.

**Fix.** The one function that builds receipts adds it, and waits end when the error appears. The answer is 202 with state `failed`. Status 403 would
promise that nothing is published, but the update is sent after a restart with a new key.

**Test.** `publish_reports_a_revocation_during_its_wait_and_in_a_retry`.

**Cost.** A client must read `state` in a 202 response.
