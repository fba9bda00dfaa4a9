# V12 (partly open): a filtered console showed a false "Missing" after a disk loss

**Found by** a tester of the clients (model-labelled), on real processes.

**Symptom.** With a retention below 5 minutes, a filtered page marked 156 messages as missing that its filter had already skipped.

**Cause.** Its checkpoint passed skipped records only every 5 minutes, so the peers' pruning overtook it.

**Fix.** The page also renews the checkpoint whenever its node has pruned.

**Test.** "marks nothing as missing after a disk loss if its filter has skipped the pruned messages", which fails without the fix.

**Cost.** One checkpoint request per open page and pruned segment, at most one per second.

**Open.** A tester of this fix (model-labelled) showed the same mark if only the peers prune within those 5 minutes. The page cannot see their retention. Renewing the checkpoint at each poll
would close it, at 45 bytes per incarnation in the federation, four times a second. The test whose name starts with `known_issue_v12` asserts the false mark, and so fails once it is gone.
