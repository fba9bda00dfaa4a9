# U1: an update that was never sent was reported as saved

**Found by** the testers of the clients, of the recorded history and of the storage layer, independently (model-labelled).

**Symptom.** A node that had lost its disk queued "Route 9 is CLOSED" under the key of an earlier update. The update failed with
`key_reused`, but its outbox id read `saved`, `publish` exited with 0, and DELETE gave 409.

**Cause.** An outbox id held only the key hash, and a lookup preferred any message with that key to the queue entry.

**Fix.** The queue entry takes precedence until the signer has compared its content. That alone was not enough: once someone deleted the
failed entry, a polling client read `saved` again, and a reply cited the old message. Eight bytes of the outbox id therefore bind the payload
and the content type. Links are not bound, because signing changes their ids. A retry of the earlier update no longer removes the failed one.

**Test.** `update_queued_under_a_used_key_is_never_reported_as_saved`.

**Cost.** An update from release 0.2.0 is shown with a new outbox id. The old id still resolves, by its key alone. Resolving an outbox id reads
one header. Two updates that differ only in their links share an id, so after the deletion of the failed one that id names the other.
