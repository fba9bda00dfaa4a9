# V12: a filtered console showed a false "Missing" after a disk loss

**Found by** a tester of the clients (model-labelled), on real processes.

**Symptom.** With a retention below 5 minutes, a filtered page marked 156 messages as missing that its filter had already skipped.

**Cause.** Its checkpoint passed skipped records only every 5 minutes, so the peers' pruning overtook it.

**Fix.** The page also renews the checkpoint whenever its node has pruned.

**Test.** "marks nothing as missing after a disk loss if its filter has skipped the pruned messages", which fails without the fix.

**Cost.** One checkpoint request per open page and pruned segment, at most one per second.
