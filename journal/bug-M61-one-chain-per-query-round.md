# M61: hostile backlogs made chains wait in turn for their queries

**Found by** fault schedules 1500286 and 1507090 at 5906165, and traced by a developer (model-labelled). Not shown on real processes.

**Symptom.** After a long partition of 94 and 110 nodes, single messages reached the last node 6.4 s and 19 s after the first.

**Cause.** About 20 Byzantine senders each had some 800 undelivered messages, which one side had echoed. A node pulls uncommitted messages only within the budget, so the voters' tips were far beyond
what it held, and no tag bound their votes. Each such chain advanced only by a query of about 55 voters. The limit of 300 voters per second counts a voter once per round, however many slots it is asked for.
But it was checked for each chain, so the first chain used it up, and all others were refused although they would have added no packet. A node asked about five chains per second, chosen at random.

**Fix.** Once the limit has admitted a round, every chain joins it whose committed head waits while an uncommitted successor is missing. The rate of voters is unchanged, and so are the limits on slots.

**Rejected.** Letting all chains join. In a slow network every chain stalls, and [so many slots](scale-model.md) have made 512 nodes collapse.

**Test.** `chains_with_unbound_backlogs_share_a_round_of_queries`. With only this fix applied to 309a6a6, the slowest delivery of 1500286 takes 1.6 s.

**Open.** With the fix, 1507090 still violates the limit: its slowest delivery, of a Byzantine sender's message, takes 7.3 s. The rest was not traced, since one run takes about 20 minutes of CPU time.
The attackers in that schedule also become the best-ranked sources of pulls, and then ignore them. At b441e3b the seed gives 6.4 s.

**No smaller case was found**, so `known_issue_m61_withheld_backlogs_exceed_the_totality_limit` stays ignored. Of 100,000 seeds from 1500000, 32 have that attack at 20%, a long partition and 13 to 40 nodes.
Their slowest delivery takes 2.1 s at 9a7436a. Eight scripts with the seed's options and a partition like its long one, on 20 to 70 nodes for 54 or 132 s, take at most 1.2 s. The largest already run for over 90 s.

**Cost.** Up to 18% more queried slots in five simulated runs of 130 nodes that lack CPU, with 20% attackers, 600 messages/s and `--duration 3`. Each figure is one run. Larger networks were not run.

| Behavior, CPU share, seed | Queried slots before, after | p99 in ms before, after |
|---|---|---|
| `silent`, 0.06, default | 0, 0 | 897, 897 |
| `mixed`, 0.06, default | 102,745, 103,419 | 2,951, 2,951 |
| `mixed`, 0.06, 4 | 121,271, 143,459 | 7,943, 7,908 |
| `mixed`, 0.03, 2 | 609,994, 601,520 | 6,409, 6,605 |
| `drop`, 0.03, 3 | 296,753, 312,126 | 5,817, 5,889 |
