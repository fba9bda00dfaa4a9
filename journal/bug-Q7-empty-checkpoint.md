# Q7: an empty checkpoint skipped pruned messages silently

**Found by** a tester of the clients (model-labelled).

**Symptom.** A subscriber whose first run saw an empty log later exited with 0 and no gap, although a closure had been pruned.

**Cause.** It saved a checkpoint without entries or `federation`, which a subscription takes as "start at the oldest retained message".

**Fix.** `subscribe` writes no file until a node has given a starting point, stores `federation` for an empty log, and adds it to an empty file of an earlier release.

**Test.** `checkpoint_of_an_empty_log_notices_pruning`.

**Cost.** The first run with such an earlier file needs a reachable node, and fails with 410 if anything is pruned.
