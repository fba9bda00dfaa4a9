# M59: a cold start with the minimum of voters and a liar could exceed 5 s

**Found by** fault schedule 1504634 at 5906165, and traced by a developer (model-labelled). Not shown on real processes.

**Symptom.** All 16 nodes lost power, and 12 honest ones returned. One of them recovered for 5.05 s, and messages that needed its commit vote were delivered 0.39 s late.

**Cause.** Three reports and a liar's claim made a slot a target of the recovery. A recovering node does not vote, so it waits until two queries of its sample have not confirmed the chain's head,
which takes 1.7 s. The target was released that way after 2.7 s. While the node fetched its hints, another node began to vote and the head advanced by one slot. The target was then pending again,
for two more queries, and the liar's hints were fetched once more.

**Fix.** Once the last round of hints has started, no target becomes pending again. At that instant a quorum has refuted or this node has delivered every target, and a recovery without hints ends there too.
A message that is decided later is delivered like any new one.

| Other option | Why not |
|---|---|
| Release each target for good as soon as a quorum has refuted it | A target that waits for a cited update can be refuted in one chain while a carrier in another may still record it. In a long catch-up, that would stay unnoticed |
| A chain keeps its count of queries when its head advances | Built, without effect: 276 steps against 105. The queries of a delivered head are removed first |

**Test.** `recovery_awaits_an_unconfirmed_target_only_once` runs one engine against scripted voters, which claim two deliveries and confirm neither. Votes decide the first message while it fetches a hint.
It was the expected failure. The schedule was not run again, since seeds have changed.

**Cost.** A node can be `ready` a moment before it delivers a message that was not stable at its start.
