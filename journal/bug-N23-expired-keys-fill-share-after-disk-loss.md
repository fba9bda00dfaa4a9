# N23: after a disk loss, expired keys fill their share

**Found by** a tester of idempotency keys and retention (model-labelled), on real processes. It is a regression of the fix of N15.

**Symptom.** A sender that had never used over 53% of its room for keys lost its disk, and caught up from peers with a longer retention. Every new update then got 429 `keys_full`
for a whole age limit. So did a retry of its newest saved update, once that was pruned. That breaks the recovery and idempotency promises.

**Cause.** Each fetched own message gets a saved key with the present time. The oldest are fetched first and take the room, so the newest are dropped.

**Fix.** The publisher saves no key for a delivery that no client of this node caused and whose timestamp is older than the age limit. Such a message still answers a retry while it is retained.
Reserving a part of the share for clients would still drop the newest keys, and turn their retries into second updates.

**Test.** `expired_keys_do_not_fill_their_share_after_a_disk_loss` failed before the fix. On four real processes, the tester's new update and retry both got 201.

**Cost.** This decision uses the wall clock, since a lost disk takes the running time with it. If the clock is ahead, or the node was stopped or the update queued for long, a fetched key can
end with its message, earlier than it would have without the disk loss. A retry after that is a new update. [U27](bug-U27-disk-loss-restarts-key-lifetime.md) has since ended every fetched key at its timestamp plus the age limit.
