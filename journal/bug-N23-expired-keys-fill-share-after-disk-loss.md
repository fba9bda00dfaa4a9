# N23 (open): after a disk loss, expired keys fill their share

**Found by** a tester of idempotency keys and retention (model-labelled), on real processes. It is a regression of the fix of N15.

**Symptom.** A sender that had never used over 53% of its room for keys lost its disk, and caught up from peers with a longer retention. Every new update then got 429 `keys_full`
for a whole age limit. So did a retry of its newest saved update, once that was pruned. That breaks the recovery and idempotency promises.

**Cause.** Each fetched own message gets a saved key with the present time. The oldest are fetched first and take the room, so the newest are dropped.

**Possible fix**, not tried. Keep no key for a fetched message whose timestamp is older than the age limit.

**Test.** `known_issue_n23_expired_keys_fill_their_share_after_a_disk_loss` shows the refused new update.
