# R39: a partition made a sender fail a reply, which then arrived `late`

**Found by** fault schedule 1506122 at 5906165, and traced by a developer (model-labelled). Shown on seven real processes.

**Symptom.** A node delivered a message just as a partition began. It kept its quorum, and the members on its side did not. After 13 s it failed its pending reply to that message, because
"the other members cannot deliver" it, and signed its later updates again without the reply. After the partition the reply arrived `late`, or never. No disk was lost and no roster changed.
In the schedule the samples differed by one member; a node that reaches both sides has the same effect.

**Cause.** A slot is [stranded](bug-R7-stranded-history.md) once enough voting members have not delivered it for 10 s. These members had all committed it, and lacked only a quorum.

**Fix.** A member that is ready for a slot of the current roster version does not count as lacking it. Ready votes spread like delivery reports, and an echo quorum of the current members
has stored that message and its links. A liar gains nothing, since it could report a delivery instead.

**Rejected.**
- Requiring a voting quorum at the sender. In the schedule the sender had one.
- A disconnected node that says that it does not vote. Its next frame resets that flag at its subscribers, and a probe reaches it only once per round of the sample.

**Open.** A roster change during the partition still has the effect, and so do members that were cut off before they were ready, if enough liars join them. Ready votes for an older version
do not show that the message can spread: its feedback threshold may be higher, and its payload or links may have left with revoked members. Counting them could block the sender for good.

**Tests.** `reply_waits_for_members_that_are_ready_for_its_link_and_lack_a_quorum` and `known_issue_r39_roster_change_during_a_partition_fails_a_reply`.
On real processes the reply failed in both runs with 0.5.0 that met the precondition, and in none of three with the fix. With only this fix applied to 309a6a6, the schedule has no violation.

**Cost.** None measured. The sender's later updates wait for the end of the partition, which they needed anyway.
