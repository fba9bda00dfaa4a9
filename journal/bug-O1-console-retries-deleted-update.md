# The console retried a discarded update forever

**Found by** a tester of [O1's fix](bug-O1-retry-sends-deleted-update.md) (model-labelled), before any release had it.

**Symptom.** After a lost response, the operator discarded the update from the outbox. Every further **Publish** of that text failed.

**Cause.** The draft kept its idempotency key and `first_attempt` after the new answer 409 `deleted`, although that answer settles the outcome.

**Fix.** The composer takes a new key, and says that the next press sends a new update. It does not send one by itself, because the operator has discarded it.

**Test.** "stops retrying an unconfirmed update that was discarded" in `composer.test.js`, which fails without the fix.
