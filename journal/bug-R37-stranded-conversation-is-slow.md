# R37: stranded replies of two senders spread one in 7 s

**Found by** a tester of the core (model-labelled), on real processes. **It is partly open.** Release 0.4.0 has it too.

**Symptom.** Two senders saved 30 alternating replies, and a roster change revoked the other holders. After 90 s another member had 11 of them, and a new update was still pending.
Without the links, the tester had all updates after 20 s. Nothing is lost or reordered.

**Cause.** Each copy cites the other sender's stranded original. Once it is first in the outbox, its sender waits 3 s for echoes and 10 s for the sample's answers, although it has found that chain stranded before.
The bypass can then replace only the links whose copies are delivered, which is one. Each sender therefore advances by one reply in about 13 s.

**Fix.** The sender remembers the chains of other senders that a check has found stranded, until its outbox is empty. While its first pending message is part of a bypass and has no echo quorum,
it signs again as soon as each link into those chains has a delivered copy. The holders may have returned since the check, so such a bypass only replaces links, and fails no update for them.

**Open.** Each step opens an incarnation, and a sender gets 64 at once, then at most one per minute. The simulator spread this many of 200 replies, all in order:

| After | 60 s | 160 s | 900 s | 1,100 s | 4,000 s |
|---|---|---|---|---|---|
| Before | 7 | 23 | 133 | 154 | 189 |
| With the fix | 41 | 132 | 144 | 147 | 183 |

The fix pauses for up to 30 s after every 30 replies, probably until the members discard the abandoned chains. It also reaches the limit sooner, so it is slightly slower beyond 150 replies.
`known_issue_r37_long_stranded_conversation_reaches_the_incarnation_limit` shows the limit.

Signing a copy only once its links have copies would need one incarnation and no repeated signing. It was not built, because it needs a durable, unsigned queue for the remaining saved updates and all later ones.

**Tests.** `stranded_conversation_of_two_senders_spreads_within_a_minute` had 7 of 30 replies before. In it, two checks now take 24 s, and then three replies spread per second.
`new_reply_to_a_stranded_conversation_waits_for_the_copy_of_its_link` and the two tests `stranded_conversation_keeps_its_order_*` add a new reply, restarts, another member's disk loss,
a roster change, a partition and returning holders. On 30 real processes of a debug build on a busy machine, all members had the 30 replies and a new update after 58 s. With release 0.5.0 they had 11 after 90 s.

**Cost.** As before, each step signs the whole outbox again in a new incarnation, so 500 replies take about 60,000 signatures and log records, by calculation. The first 64 steps now come in bursts.
A conversation still takes one broadcast per reply, because a copy cites the id of the one before, and its senders' new updates wait for it.
