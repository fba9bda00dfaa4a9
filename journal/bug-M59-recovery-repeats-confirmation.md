# M59 (open): a cold start with the minimum of voters and a liar can exceed 5 s

**Found by** fault schedule 1504634 at 5906165, and traced by a developer (model-labelled). Not shown on real processes.

**Symptom.** All 16 nodes lost power, and 12 honest ones returned. One of them recovered for 5.05 s, and messages that needed its commit vote were delivered 0.39 s late.

**Cause.** Three reports and a liar's claim made a slot a target of the recovery. A recovering node does not vote, so it waits until two queries of its sample have not confirmed the chain's head,
which takes 1.7 s. The target was released that way after 2.7 s. While the node fetched its hints, another node began to vote and the head advanced by one slot. The target was then pending again,
for two more queries, and the liar's hints were fetched once more.

**Not fixed.** No attempt was built. Releasing a target for good would remove the second wait. But the second check also catches a message that becomes available during the recovery, and without it
the node would be `ready`, and sign, with less history. A delay of 0.4 s in one of 10,000 schedules did not justify that risk. Voting during the second wait would use the relaxed echo rules of a search.

**Test.** `known_issue_m59_recovery_awaits_an_unconfirmed_target_again` runs one engine against scripted voters, which claim two deliveries and confirm neither.
Its recovery takes 1.8 s, and 5.5 s if votes decide the first message while it fetches a hint.
