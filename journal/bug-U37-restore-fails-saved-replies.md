# U37: a restore fails replies that are saved

**Found by** a tester of the publisher (model-labelled), on real processes of a069a57. It still showed at 878ee1f.

**Symptom.** A backup held three pending updates, of which each cited the one before. They were signed again and saved, and the backup was restored. The node delivered all three,
but reported the two replies as `failed`. A reply to the last one, and its identical retry, got 422.

**Cause.** That of [R31](bug-R31-restart-blocks-thread-sender.md). A reply that counted as unsaved was outdated, so it failed. `find_published` made the same comparison for a failed reply,
so one whose copy was delivered after its failure stayed `failed` too.

**Fix.** That of R31. In addition, the node compares a failed update with the saved ones at start-up, and when it delivers a message with its key. If the content and the links are the same,
the saved message becomes its replacement and the failure is removed. Updates precede their replies, so a whole thread resolves, also one that release 0.4.0 has failed.
The replacement is written first, so after a crash the comparison is repeated.

**Tests.** `pending_thread_of_a_backup_is_saved_if_its_copies_are` and `failed_thread_is_saved_once_its_copies_are_delivered` fail without the fix.
`failed_reply_is_not_saved_by_an_update_that_cites_other_content` guards against a false match.

**Cost.** A key lookup for each failed update after a start.
