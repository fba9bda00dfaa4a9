# R12: ending a roster fork deleted a pending update

**Found by** a tester of the operator's tools (model-labelled), on real processes.

**Symptom.** A member accepted an update under the wrong branch. The right branch rotated its key. After the documented repair, the update's ids got 404, and nobody delivered it.

**Cause.** The engine discards the messages of a chain whose signing key has changed, the node's own included, so nothing was left to sign again.

**Fix.** Before any discard of a client's pending message, the publisher stores it as a displaced message. [R5](bug-R5-new-key-signs-forged-message.md) had the same cause.

**Test.** `pending_update_that_a_stolen_key_supersedes_survives_until_the_rotation` covers that path.

**Cost.** None beyond writing that message again.
