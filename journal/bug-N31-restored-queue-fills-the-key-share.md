# N31: a restored queued update made expired keys fill the share

**Found by** a tester of recorded histories (model-labelled), on real processes. The fix of [U45](bug-U45-retry-repeats-update.md) caused it, and no release has it.

**Symptom.** After the restore of an old backup with one queued update, the sender answered 429 `keys_full` for a whole age limit.

**Cause.** The queued update's timestamp kept every fetched key that had been valid at that time.

**Fix.** It keeps only its own key.

**Test.** `queued_update_keeps_no_expired_key_of_another_update`, which fails without the fix.
