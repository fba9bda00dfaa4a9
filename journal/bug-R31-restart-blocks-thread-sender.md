# R31: a restart during the copies of a stranded thread blocks the sender

**Found by** a tester of the publisher (model-labelled), on real processes of a069a57. It still showed at 878ee1f.

**Symptom.** Only the sender held 60 saved updates, of which each cited the one before. It restarted while their copies were pending. Its outbox then shrank by one message per 10 s,
and a new update stayed `pending` although every member voted. A second tester (model-labelled) found that a roster change in place of the restart does the same.

**Cause.** `replace_orphans` takes all orphans out of the outbox, and then asks for each whether it is saved. A reply's link named the undelivered copy before it, which only the outbox
could map to its update. The reply counted as unsaved and was signed again behind the stranded tip. After `VOTE_TIMEOUT`, only the first of them was dropped as redundant. That changed the
subject of the dependency check, which needs longer and so never ended.

**Fix.** The pass keeps the first delivery of each undelivered orphan, and compares a reply with those in place of its links.

**Rejected.** Mapping links to their new copies, as the tester suggested. A pending copy resolves by its idempotency key alone, which can belong to other content after a disk loss,
or have expired. Following the log's replacements in `resolve_links` would add a lookup to each reply's publish.

**Tests.** `restart_during_the_copies_of_a_stranded_thread_costs_no_timeout_per_reply` and `roster_change_during_the_copies_of_a_stranded_thread_costs_no_timeout_per_reply`
fail without the fix. In one run of the original case, 52 messages were still pending after 80 s without it, and none after 30 s with it.

**Cost.** One map entry for each orphan during the pass.
