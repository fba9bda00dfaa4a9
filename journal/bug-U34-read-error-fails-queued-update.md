# U34: one read error failed a queued update

**Found by** a review of the storage manual (model-labelled), which says that reads are retried. Shown with nodes in one process and on real processes.

**Symptom.** One failed read of a file in `outbox/` made its update `failed` with `damaged` for good, and the later updates were sent without it.

**Cause.** The queue took every error for damage, including a failed system call. The same mistake at start-up dropped the `replacements` file, took `baseline` for outdated,
and took a restored copy for the original if `stat` failed.

**Fix.** Only a wrong checksum, or a short or missing file, is damage. After a read error the signer stops at that update and tries again, so the order is kept. A start fails and names the file, as it does for the log.

**Rejected.** Starting with an update whose content is unknown: its outbox id depends on that content, so lookups and retries would get wrong answers until it is readable.

**Tests.** `queued_updates_wait_in_order_for_the_end_of_a_read_error`, `read_error_at_the_start_does_not_fail_a_queued_update`, `queued_update_that_stays_unreadable_can_be_deleted`.

**Cost.** While both copies in a file are unreadable, new updates get 503 `damaged` and a start fails. A client can delete the update, and an operator can rename the file.
