# U42: a queued retry that has failed with `unverifiable_retry` hides the saved update

**Found by** a tester of the fixes for retries and restores (model-labelled), on real processes of d2f8761. It still showed at 55ebb03.

**Symptom.** After a disk loss, a queued retry failed with `unverifiable_retry`. The client retried with the link's `outbox_id`, as the API page says, and got 201.
The update's outbox id still read `failed`, and a reply to it got 422 `unknown_link`, until someone deleted the entry.

**Cause.** The fix for [U38](bug-U38-retry-cites-lost-id.md) treated that error like `key_reused`, which outlasts a successful retry because it belongs to another update.
This entry has the saved message's own outbox id, and every lookup tries the queue first.

**Fix.** A successful retry removes an `unverifiable_retry` entry that has its outbox id, before the response. An entry with another payload or content type stays.
The test showed a second fault: if the message has a key without a token, the removed entry's outbox id then gave 404. The node now records that id as an earlier one of the message, as it does when it signs the queue.

**Rejected.** Reading the entry as `saved` without a retry: the outbox id omits the links, so that could confirm an update which was never published.
A `key_reused` entry with an equal outbox id also stays, because it is known to cite something else. That is U14.

**Test.** `successful_retry_replaces_a_queued_retry_that_failed_as_unverifiable` fails without the fix. An entry with another outbox id has no test: it needs the message to be pruned during the recovery.

**Cost.** None.
