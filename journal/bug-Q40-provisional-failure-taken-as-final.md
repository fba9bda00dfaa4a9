# Q40: clients took a provisional `failed` as final

**Found by** a tester of the clients (model-labelled), by reading.

**Symptom.** At a recovering node, `outbox --wait` exited with status 1, and the console said "It will never be sent". After a restore, the recovery can find that the update was published again and saved.

**Cause.** Neither tested `provisional`.

**Fix.** `outbox --wait` and `publish` keep polling, and the console shows "Checking". `revoked` and `equivocated` still end the wait, because a node that needs a new key may never finish its recovery.

**Tests.** `wait_continues_after_a_provisional_failure_unless_the_node_needs_a_new_key`, and "does not say that a provisionally failed update will never be sent". Both script the node's answers.

**Cost.** `--wait` reports such a failure only after the recovery or at its timeout.
