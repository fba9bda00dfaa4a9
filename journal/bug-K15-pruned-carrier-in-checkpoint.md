# K15: a checkpoint that named a pruned carrier gave repeats or 410

**Found by** the design of [checkpoint marks](checkpoint-marks.md), which had accepted it. It affects clients that ignore `origin_seq`.

**Cause.** A node read the carrier to find its update, so it ignored the entry once that was pruned. Keeping a map of all carriers had been rejected for its size.

**Fix.** Since [C3](bug-C3-gap-omits-carried-updates.md), the log keeps the update of each chain's last carrier, and carriers hold consecutive updates. The node counts back from there, as it does to name a gap.

**Tests.** `pruned_carrier_in_a_checkpoint_covers_exactly_the_updates_up_to_it`. `origins_of_carriers_outlive_pruning` now expects every origin instead of the last.

**What remains.** A node that has never got the carrier, or has a gap over it that names no update, still ignores the entry. A hostile sender's carriers need not be consecutive, so such a client can miss that sender's own updates.
