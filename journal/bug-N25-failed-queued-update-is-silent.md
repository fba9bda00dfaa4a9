# N25: a failed queued update raised no problem

**Found by** a tester of the operator's tools (model-labelled), by reading, and then shown in a test.

**Symptom.** A publisher got 202 `queued`, and the update later failed. Only the outbox showed that: the status had no problem, so no alert fired.

**Cause.** `failed_updates` counted only the engine's signed updates.

**Fix.** It also counts the failed updates of the queue.

**Test.** `failed_queued_update_is_a_problem_until_it_is_deleted`, which fails without the fix.
