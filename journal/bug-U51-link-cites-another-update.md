# U51: a link to an outbox id cited another update with the same key

**Found by** a tester of the clients (model-labelled), on real processes. Releases 0.4.0 and 0.5.0 have it.

**Symptom.** "Closed" was deleted from the queue, and "open" was saved with its key. Once "open" was pruned, a reply to the outbox id of "closed" got 201, and cited "open".

**Cause.** A pruned message matches an outbox id by its key alone.

**Fix.** That match now only serves to recognize a retry. A new update needs the cited header, so the outbox id of a pruned message gets 422 `unknown_link`, as its message id does and as the documents say.

**Rejected.** Keeping the id's content bytes with every saved key: it changes the log format, to allow a link that the promises exclude.

**Tests.** `outbox_id_of_a_deleted_update_does_not_cite_a_pruned_one_with_its_key` fails without the fix. `retry_and_reply_find_the_last_fetched_use_of_a_key_after_it_is_pruned` relied on the old answer.
It now sends its reply before the pruning, and retries it afterwards.

**A regression.** A tester of this fix (model-labelled) queued an update, 30 MB of others and a reply. The first was pruned before the reply was signed, which failed the reply.
The node now remembers the outbox ids that leave the queue while other updates wait (`queued_reply_cites_a_queued_update_that_is_pruned_before_the_reply_is_signed`).

A second tester (model-labelled) had a catch-up prune an update that was retained when its reply was queued. A queued update now keeps in memory what its links resolved to
(`queued_reply_cites_an_update_that_is_pruned_after_the_reply_is_accepted`).

A third tester (model-labelled) showed the same failure for a message id, which release 0.5.0 has too. Such a link now uses that memory as well.

**Open.** A node that lost its disk cannot resolve the link when it accepts the reply, and a restart loses the memory, so the reply fails with `unknown_link` if the cited update is then pruned first (`known_issue_u51_queued_reply_fails_after_a_restart_if_its_link_is_pruned`).
Release 0.5.0 sent it if the link was an outbox id. Storing the references needs a new format of the queued files. The fix stays, since an explicit failure is better than a signed link to the wrong update.

**Cost.** A new reply cannot cite a pruned update by its outbox id. While the cited header is damaged, it gets 503, or waits if it is queued. Each such link reads one more header.
