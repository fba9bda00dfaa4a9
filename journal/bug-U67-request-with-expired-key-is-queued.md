# U67: a recovering node queued a request that it could not compare

**Found by** a tester of the fix of [U62](bug-U62-recovering-node-confirms-expired-key.md) (model-labelled), on real processes. That fix caused it, and no release has it.

**Symptom.** After an outage beyond the age limit, a client retried with `queue=true` at a recovering node.

- A pending update also read `queued`. DELETE got 202 instead of 409, and after a request with other content the identical retry got 422.
- If the key of a saved update expired before the recovery ended, its retry failed with `unverifiable_retry`, or after another restart was delivered twice.

**Cause.** Until the recovery ends, `Engine::find_same_update` matches nothing with such a key. The queue thus took a second entry for the update, which neither DELETE nor the signer could compare with the first.

**Fix.** The node does not queue such a request, and answers 503. Storing the match in the queue file would keep the 202, but needs a new file format, and was not tried.

**Changed tests.** The four tests of U62 accepted `queued`. Three now require 503 and no new outbox entry, and all four repeat the request after the recovery, with the same expectation of a new or the old update.
The one with a pending update also requires `pending` from a lookup, 409 from DELETE and 503 for other content. Those three failed before the fix.

**Cost.** `queue=true` does not help a request whose key was last used more than the age limit ago, while the log still has that key. The client must repeat it when the node is ready.
If the key has expired by then, that request is a new update.

**Real processes.** The tester's four cases each ran once. Every retry got 503, DELETE got 409, and the peer had the update once.
