# C16: one hostile sender made the state answer 503 at every node

**Found by** a design review (the gap) and by reading (the `late` record), both model-labelled. Simulated only.

**Symptom.** A decided message whose `prior` was invented gave every node a gap. The state and `/readyz` answered 503 until each node had found that no other had the range. A `late` record with a subject did the same. Each hostile sender could do that once.

**Cause.** Both marked the sender as missing, like a gap over lost history.

**Fix.** They also mark it as partial, unless it is missing already, so answers name it while the same fetch runs. The engine announces such a gap to the store in memory. After a crash before it is applied, it is an ordinary gap.

**Rejected.** Deriving the cause from the log: a recovering node also records gaps below later carriers, and must not be ready before it has fetched them.

**Tests.** `gap_over_an_invented_prior_names_its_sender_and_blocks_no_answer_of_the_state`. `record_that_may_precede_a_skipped_cancellation_revives_no_entry` now expects the name instead of the 503.

**Cost.** An honest sender can be named for the length of one fetch where the answer used to be 503.
