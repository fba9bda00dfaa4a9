# M44: a committed message that nobody held kept its sender `recovering`

**Found by** the developer of the last fix of [U5](bug-U5-recovering-node-guesses.md) (model-labelled), by reasoning. It is a regression of that fix. Shown in the simulator, not on real processes.

**Symptom.** Three members had voted for an update without getting its payload. Its sender lost its disk, and all holders were revoked. The sender did not become `ready` in the 11 minutes that were simulated.

**Cause.** The recovery waited without a limit for every own message with an honest commit vote, unless it was superseded. Only a new message of the sender can supersede it.

**Fix.** The wait ends once the message has been unavailable for 10 minutes: a quorum answers, reports no delivery, and no member serves it. An outage of the sender restarts that time.
The sender waits equally long for the holders of a pruned `prev`. Its next update supersedes the message, so later starts do not wait.

**Rejected.** Waiting until every member has refused the pull needs no timeout, but one silent member would block the sender for good.

**Test.** `recovery_ends_if_no_member_holds_a_committed_own_message`, which failed without the fix.

**Cost.** If a holder serves the message only after those 10 minutes, it arrives `late`.
