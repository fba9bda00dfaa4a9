# R14: a message that was lost under a newer roster was not marked late

**Found by** reading, while the refusal of forks was limited to one roster version. That change caused it. It was shown only in the simulator.

**Symptom.** A sender signs M under a roster version that no quorum has yet, and loses its disk and that roster before M is confirmed. It recovers under the older version and saves S.
When the holders of M returned, M was delivered after S without the mark `late`, because its `seq` is higher.

**Cause.** The sender had sent a message under a version that its next recovery could miss.

**Fix.** A sender sends a message only once `commit_threshold` members of its sample have answered a probe with that roster version or a higher one. Every recovery needs as many answers with no higher
version than its own, and two such quorums share an honest member. So S has at least the version of M, and the refusal of forks within one version applies. An unsent M is simply lost.

**Rejected.** The receivers cannot decide it. A lost M after a saved S looks like a saved M after a lost S, so a mark would be wrong for one of them.
Refusing such forks across versions blocked senders whose original only some members had delivered (R8).

**Test.** `message_that_is_lost_with_a_newer_roster_does_not_follow_a_saved_update_unmarked`. The earlier expected failure signed and sent M itself, as only the holder of a stolen key now does.

**Cost.** A sender's first message after a roster change waits for a round of probes to its sample, which is repeated every 250 ms until a quorum has the version. Without that quorum it got no echo quorum before either.
