# L2: a cut-off or just resumed node answered 404 for a delivered message

**Found by** a code review and a tester of client records (both model-labelled), on real processes.

**Symptom.** A node answered 404 `unknown_message` throughout a partition, and for 0.1 s after a pause, for an update that the others had delivered 8 to 12 s earlier.

**Cause.** `find_undelivered` had its own predicate, "not recovering". It also ran on the engine thread, whose time can predate a pause.

**Fix.** The lookup asks `Handle::is_current`, the [proof](bug-L1-proof-of-being-current.md) that the state and `/readyz` use, on the request's own clock reading. The log is read again after that check.
An outbox id is exempt: only this node assigns one, and a client of a cut-off node must still be able to see that a deleted update is gone.

**Same mistake elsewhere.** `/payload`, `/replies`, `/receipts` and the outbox share the lookup. `/v1/checkpoint` still answers in a partition, because it describes this node's log, which stays readable in every state.

**Cost.** Some 404s of a cut-off or lagging node are 503 now, also for a pruned or mistyped id.

**Test.** `node_without_a_proof_of_being_current_answers_no_404_for_a_message`.
