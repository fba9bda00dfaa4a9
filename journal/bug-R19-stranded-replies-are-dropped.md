# R19: saved replies in stranded history never spread

**Found by** a tester of the roster fixes (model-labelled), on real processes. It is a regression of the fixes of R1 and [R7](bug-R7-stranded-history.md).

**Symptom.** Two founders had answered each other, and enrolled ten members under an earlier release. After the upgrade, the new members got the first message but no reply.

**Cause.** Signing again mapped only own links to their copies, and dropped a saved update that cited another sender's stranded message.

**Fix.** A copy cites the delivered alias of a stranded link. A saved update waits up to 10 minutes for that alias while the link's sender is an active member, and longer while it delays no other update.

**Open.** A stranded message of a revoked or absent sender does not spread, and neither do saved replies to it; the node logs an error for each reply. Nor does a message that an earlier release
delivered under a key that has since been replaced, because that log does not show whether a client or a thief published it.

The holder cannot spread it instead. To the others, a question that only the replying member holds looks like one that a liar and a revoked key have invented, and accepting it would let a revoked key publish.
Sending the reply without its link would make it a second update at its holders. [R23](bug-R23-stranded-reply-delays-sender.md) has the attempts to send it later.

**Attempt: a copy without the link.** Built, and not landed. Once the question could no longer get a copy, the sender signed the saved reply again without that link. The reply then spread, but broke two other promises in the simulator:

| Cited sender | Holders of the original | Other members |
|---|---|---|
| Revoked | Question, reply, reply | The reply without its question |
| Offline for 12 minutes | Question, reply, reply, later update | Reply, later update, question, with no link to show that order |

**Why no fix exists.** A member may deliver the reply only after the question, or after a gap over it. A holder still serves the question, so a gap is false, and one witness must not be able to cause one.
So the member would have to deliver the question on the word of fewer than `feedback_threshold` members, which may all be hostile.
- If its sender is revoked, the member sees the same when that key signs an old slot after the revocation and those members vouch for it. A revoked key would publish.
- If its sender is offline, the member sees the same when that sender has equivocated and an unreachable member has delivered the other version. The slot would split.

What is left for an offline sender is to hold the later updates back for good. A hostile member could then block every sender that has replied to it, so the wait has a timeout.

**Test.** `stranded_thread_of_two_senders_spreads_and_blocks_neither`; `known_issue_r19_saved_reply_to_a_revoked_sender_does_not_spread` and
`known_issue_r19_saved_reply_does_not_spread_if_the_cited_sender_returns_after_the_timeout` for the open part.

**Cost.** Each step of a thread takes a round of queries, up to 15 s, and its senders' new updates wait behind it.
