# Power loss on fifty hosts

**Question.** Does a federation of 50 machines at MTU 1,500 keep every promise when hosts really lose their unsynced writes, singly, in groups and all at once, and when a site is cut off?
On one machine, a killed process keeps the page cache, and the simulator's disk is a model. Stripes of 50 members also differ from those of the 15 nodes of [earlier runs](promise-check.md). It takes 50 one-core hosts and a client for about five minutes.

**Answer.** The oracle found no violation. The rules for the current state found one real defect, which one machine had shown minutes earlier.

One run of de07695b with `tools/promise-check`, seed 7001: 50 nodes on one-core hosts, without attackers, at 150 updates/s for 95 s. Round trips were 20 to 160 ms, with 0.5% loss and MTU 1,500. An eight-core host ran the clients.

| Second | Fault |
|---|---|
| 15 | One host loses power for 4 s |
| 28 | Five hosts, for 5 s |
| 44 | Ten hosts are cut off for 10 s |
| 66 | All 50 lose power, for 5 s |

All 13,990 updates, 6,910 of them replies, appeared once and in order at every node: 699,500 records, without an alias, a `late` mark or a gap. Totality took at most 830 ms, and the subscribers read 358 streams with a checkpoint.

| Finding of the feature rules | Cause |
|---|---|
| 23 stale answers of the current state. The ten that were printed came within 0.6 s of the partition's end | A real defect: a node counted its lag only from when it learned of its backlog. It is [mostly fixed](final-check.md), and was checked again on one machine only |
| 293 entries that were listed after their expiry | Probably the hosts' clocks. Only the record of one node was kept. Its two such answers came 8 and 19 ms after the expiry, and its clock was about 100 ms behind the recorder's |
