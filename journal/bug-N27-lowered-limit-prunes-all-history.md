# N27: lowering the size limit pruned the whole history

**Found by** a tester of the order fixes (model-labelled), on real processes. Log format 5 caused it, and no release has it.

**Symptom.** A node with 96 MiB restarted with 16 MiB and kept none of its 1,120 records. Release 0.4.0 kept 214.

**Cause.** The snapshot of remembered updates had the size for the old limit, and counted against the new one. Only later maintenance replaced it.

**Fix.** A start that prunes replaces an outdated snapshot as soon as it has freed the space for that, which a full disk may lack before.

**Test.** `lowered_limit_replaces_the_snapshot_instead_of_pruning_every_delivery` runs on a full disk, and keeps 7 deliveries without the fix.
