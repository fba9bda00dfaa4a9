# Q4: every checkpoint of an old federation got 413

**Found by** a tester of the clients (model-labelled).

**Symptom.** After 14 members had published under 13,500 roster versions, the node refused its own checkpoint of 8.4 MB.

**Cause.** A checkpoint has one entry per incarnation, and its size limit was a constant.

**Fix.** The limit grows with the incarnations that the node knows. Every node that has caught up knows all of them, and a recovering one answers 503.
The buffer pool and the transfer timeouts no longer refuse a size for good either. The format is unchanged.

**Still open: the size grows with age.** These designs were worked through, but not built. Each replaces a slow transfer with a wrong answer, or does not bound the size.

| Design | Why not |
|---|---|
| An entry implies its ancestors through `prev`, so only tips remain | A message that is signed again at a roster change, and also delivered, is a tip for ever. Nodes also lack the `prev` of pruned incarnations. |
| A floor per sender, below which everything counts as seen | An old incarnation can get a `late` message at any time, which a disconnected client would lose silently. |
| A floor, and the node sends the `late` records below it | The mark depends on each node's order. A node that caught up afterwards may not set it, and one with longer retention repeats old records. |
| A floor with a digest of what is below it | It detects a difference but does not locate it. Refusing then lets one Byzantine sender stop every subscriber. A sketch that locates differences has a capacity, which that sender can exceed. |

**Test.** `node_accepts_its_own_checkpoint_above_8_mib`, and `known_issue_q4_checkpoint_size_does_not_depend_on_past_incarnations` for the open part.

**Cost.** Two checkpoints above 32 MiB each can together exceed the pool of 64 MiB.

**Closed** by [checkpoints that compare `origin_seq`](checkpoint-marks.md), which replaced the expected-failure test.
