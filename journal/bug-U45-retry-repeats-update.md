# U45 (partly fixed): a retry after a disk loss was a second record

**Found by** a tester of the fixes of [U23](bug-U23-stopped-node-hides-equal-update.md) and [U27](bug-U27-disk-loss-restarts-key-lifetime.md) (model-labelled), on real processes. Those fixes caused it; release 0.4.0 has one record in each case.

| Symptom | Cause | Fix |
|---|---|---|
| A retry was pending behind another update when its lost original was delivered. After a roster change every node had the update twice | Each pending update behind a copy got a copy. This one had the retry's timestamp and descended from the original, which marks a new update | A retry gets a copy only if the new chain does not descend from its original |
| A node with a shorter age limit than the sender delivered a retry, and then its original as a record | It applied its own age limit to the two timestamps | An earlier message that is delivered second is an alias at any distance |
| A queued retry was a second record, or failed with `key_reused`, if its key expired during the recovery | A fetched key was dropped by the present time, but the retry is judged by its own timestamp | The key is saved if it was valid at the earliest time of a queued update |

**Rejected, on paper.** Giving the copy its original's timestamp would claim that one request signed both, from which the sender infers that their predecessors are the same.
Ignoring the receiver's age limit in both orders would hide a saved update that repeats an expired, bypassed one, even with equal limits.

**Still open.** A node with a shorter age limit that delivers the original first repeats a retry that is signed more than that limit later. The signed fields equal those of the open case of U23, in which the same
two messages are two updates, and no message states the sender's limit.
Ignoring the receiver's limit was built. It passed the test of U45, and hid a saved update in `update_that_bypasses_an_expired_equal_one_is_a_record`.
Node 0 has the same limit and gets the same messages in both tests, so no rule passes both.

**Tests.** `retry_is_no_record_if_the_roster_changes_after_its_lost_original_is_delivered`, `original_that_follows_its_retry_is_an_alias_at_a_node_with_a_shorter_age_limit` and
the two tests `queued_retry_finds_a_key_that_expires_*` failed before their fixes. The tester's scripts then showed one record at each node. `known_issue_u45_node_with_a_shorter_age_limit_repeats_a_retry_that_follows_its_original` shows the rest.

**Cost.** One more read for each saved update that is signed again. As in release 0.4.0, an expired update that a node delivers after an equal, newer one is an alias there.

The ids U43 and U44 were given to the first two symptoms.
