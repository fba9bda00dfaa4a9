# U54: the second of two concurrent deletions reported a signed update

**Found by** a tester of the clients (model-labelled), on real processes. Releases 0.4.0 and 0.5.0 have it.

**Symptom.** One `DELETE` got 204, and the other 409 `already_signed`.

**Cause.** The handler took an update that had left the queue for a signed one.

**Fix.** It looks the update up again, and answers 404 if it is gone.

**Test.** `concurrent_deletions_do_not_report_a_signed_update`.

**Cost.** One more lookup before a 409.
