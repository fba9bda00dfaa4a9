# U24 (partly fixed): after a disk loss, a reused key leads to its expired update

**Found by** a tester of idempotency keys and retention (model-labelled), on real processes. Release 0.3.0 has it too.

**Symptom.** A sender used one key for "open" and, after its expiry, for "closed". It lost its disk, and fetched both from peers with a longer retention. The outbox id of "closed"
then gave 404. Once both were pruned, its retry got 422, and a reply that cited its outbox id was signed with a link to "open". That breaks the outbox and idempotency promises.

**Cause.** Fetched keys get the present time, and the first one wins. `find_later_use` knows the later one only while it is retained, and `find_published` never does.
`find_by_outbox_id` matches a pruned message by its key alone.

**Fix.** That of N23: a fetched message that is older than the age limit gets no saved key. On real processes, the tester's lookup, retry and reply were then all right.

**Still open.** If the age limit was raised or the clock is behind, both uses look unexpired and the first wins. Letting the last win would let a stolen key replace a fetched one.

**Tests.** `disk_loss_does_not_restore_the_expired_use_of_a_key` failed before the fix. `known_issue_u24_disk_loss_restores_a_key_that_expired_under_a_lower_age_limit` shows the rest.
Neither covers the 422 or the wrong link.
