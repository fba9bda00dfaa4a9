# L3: receipts turned from `delivered` to `missing` below a gap

**Found by** a tester of client records (model-labelled), on real processes. The [design of receipts](receipts.md) had accepted it.

**Symptom.** A shelter delivered an order, later got a gap over other updates of that sender, and pruned the order. Its receipt was then `missing` for good, although it still served the order as its current state.

**Cause.** After pruning, the log has only the *end* of each chain's last gap, so every pruned update below it might have been skipped.

| Option | Verdict |
|---|---|
| Count an entry of the current state as delivered | Fixes the reported case, but no update without a subject. Kept for gaps from older releases |
| Store the gaps' ranges in the log's checkpoint | A new log format, which 0.9.0 could not open |
| Store the gaps' ranges as entries | A gap that 0.9.0 records after a rollback would be absent, and read as `delivered` |
| **Before each gap, store the range that is known to be delivered (kept)** | A missing range only gives the old answer |

**Fix.** `DeliveredRanges` writes one log entry per affected chain, of a kind that 0.9.0 keeps without reading it. A gap over carriers affects all earlier chains of its sender.

**Cost.** At most 16 ranges of 8 bytes per chain that has had a gap. Older ranges are dropped, and read as `missing` again.

**Test.** `pruned_updates_before_and_between_gaps_stay_delivered_after_a_restart`.
