# U24: after a disk loss, a reused key leads to its expired update

**Found by** a tester of idempotency keys and retention (model-labelled), on real processes. Release 0.3.0 has it too.

**Symptom.** A sender used one key for "open" and, after its expiry, for "closed". It lost its disk, and fetched both from peers with a longer retention. The outbox id of "closed"
then gave 404. Once both were pruned, its retry got 422, and a reply that cited its outbox id was signed with a link to "open". That breaks the outbox and idempotency promises.

**Cause.** The log kept the first entry with each key, on the assumption that it had expired before a second one was saved. That fails whenever the expiry is judged again: after a disk loss,
a [raised limit](bug-U29-raised-age-limit-revives-key.md) or a [restore](bug-U31-restore-revives-expired-keys.md).

**Fix.** The later use of a key supersedes the earlier one (`SavedKey::supersedes`), in memory, in lookups and in merges. A saved key now has its message's timestamp, which tells a later use from a copy.
A first fix in release 0.4.0 only saved no key for an expired message, and failed if the age limit was raised or the clock was behind.

**Rejected.** Saving each use under its outbox id would keep all of them. The holder of a stolen signing key could overwrite those entries as well, so it would add a mechanism and no protection.

**Tests.** `disk_loss_does_not_restore_a_key_that_expired_under_a_lower_age_limit` and `retry_and_reply_find_the_last_fetched_use_of_a_key_after_it_is_pruned` failed before the fix.

**Cost.** A part of log format 5. A block of a key file holds 41 entries instead of 45, and files keep their size, so more lookups read a second block. That was not measured.
After a disk loss, a message signed with a stolen key can take over an idempotency key that it repeats, and the client's retry then gets 422. A key that the log has from a client stays protected for its age limit.
