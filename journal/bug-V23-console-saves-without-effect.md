# V23: the console said "Saved" for an update that did not do what it seemed to

**Found by** a tester of the console (model-labelled), on real processes.

**Symptom.** The cancellation of a mistyped subject, or of another member's, ended nothing. A past "Valid until" removed the live entry. A map without a subject was in no state.

**Cause.** These are valid updates, and the composer reported only that the node had saved them.

**Fix.** `checks.js` refuses a past expiry, and a cancellation whose subject is neither in the outbox nor in the member's complete state. With an incomplete state it publishes and warns, so that a cut-off member can still queue a cancellation.
A retry skips these checks: its first attempt may have ended the subject. Only the node knows what it derives from a file, so the warnings for a map without a subject and an expired alert follow the publication.

**Tests.** The first three of `subjects.test.js`, which fail with 0.9.0.

**Cost.** Three more requests before a cancellation. The HTTP API and the other clients still accept such updates without a warning.
