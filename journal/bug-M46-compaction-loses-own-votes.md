# M46: compaction lost a node's own votes and blocked a sender

**Found by** fault schedule 1102227 at a069a57, and traced by a developer (model-labelled) in a build that logs each stalled chain. Not shown on real processes.

**Symptom.** One of five members flooded and did not vote, and another was cut off for 66 s. After its return, the first of an honest sender's five pending updates was delivered.
The others stayed pending until the run ended, although all four honest members had echoed them. Two of them counted only three echoes.

**Cause.** The flood made the nodes compact the stalled chain, which frees the tallies behind its head. After the head's delivery a node queries its sample for those votes.
It does not query itself, so the votes that it had cast before were never counted again. That matters only when a quorum needs every voter.
The trace showed a second fault: a compacted chain reported the slot after its head as missing although it was stored, and a chain that is fetching sends no queries.

**Fix.** The rules count this node's own votes again for each version whose tally was freed. A compacted chain without a commit vote reports only its head as missing.

**Tests.** `own_echo_counts_after_compaction` and `compacted_chain_reports_no_stored_message_as_missing`, which failed without the fix.
With only the count of own votes applied to a069a57, the seed has no violation.

**Cost.** One more tally update per evaluation of such a version. A compacted chain is queried like any other stalled one.
