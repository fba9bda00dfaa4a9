# A13: a new alert replaced a live revision after a disk loss

**Found by** a tester of the clients (model-labelled), on real processes.

**Symptom.** Alert 1 was revised by 2, "EVACUATE". The node was wiped, and queued a new alert that was called 1 again. It replaced the evacuation order at every node, without a warning.

**Cause.** An alert that was sent after the start of the process skipped the wait for the member's history, because it cannot be a replay. It can still reuse an identifier whose subject a revision holds.

**Fix.** The exception is deleted. Since [A10](bug-A10-offline-node-refuses-alert.md), a node can queue an alert and settle its subject later, so nothing needs it.

**Test.** `new_alert_with_a_reused_identifier_replaces_no_revision_after_a_disk_loss` fails without the fix.

**Cost.** After a start, a new alert waits for the index too: 250 ms, or up to 2 s among 200,000 alerts. One with a stated subject does not.
