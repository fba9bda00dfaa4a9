# R37: stranded replies of two senders spread one at a time

**Found by** a tester of the core (model-labelled), on real processes. **Open.** Release 0.4.0 has it too.

**Symptom.** Two senders saved 30 alternating replies, and a roster change revoked the other holders. After 90 s another member had 11 of them, and a new update was still pending.
Without the links, the tester had all updates after 20 s. Nothing is lost or reordered.

**Cause.** Each copy cites the other sender's stranded original. Once it is first in the outbox, its sender waits 3 s for echoes and 10 s for the sample's answers, although it has found that chain stranded before.
The bypass can then replace only the links whose copies are delivered, which is one. Each sender therefore advances by one reply in about 13 s.

**Considered, by reading only.** No fix was built.

| Option | Why it is no small change |
|---|---|
| Remember the stranded chains, and bypass as soon as the cited copy is delivered | Each bypass signs the whole outbox again, so 500 replies take about 60,000 signatures and log records, then without a pause. The finding also goes stale if holders return |
| Sign a copy only once the copies of its links are delivered | It avoids the repeated signing. But the outbox is one signed chain, so the remaining saved updates and all later ones would need a durable, unsigned queue |

**Test.** `known_issue_r37_stranded_replies_of_two_senders_spread_one_at_a_time`: 7 of 30 replies spread in a minute, and all 30 updates without links.
