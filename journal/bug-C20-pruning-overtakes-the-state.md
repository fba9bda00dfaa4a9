# C20: the size limit pruned records that the current state lacked

**Found by** a tester of the operator's tools (model-labelled), on real processes, in two ways.

**Symptoms.**
1. The logs were at their limit of 16 MiB, and another program left 2 MiB on each disk. An only voter lost 132 of 570 saved entries, and four voters all lost 2 of 1,075. Their senders stayed incomplete for good.
2. The only voter's disk filled, and the operator lowered `max_size_mib` as the manual says. The start pruned the whole log, and 8 saved entries with it.

**Cause.** The state reads the log like a client, and the size limit treated it as one. Without room for the working space it overtook every reader, and a start pruned before the state was opened.
An overtaken state fetches its entries from peers, which fails if all lack room together, or if there is no other voter.

**Fix.** The size limit prunes no segment that the state has not synced, unless the state is behind by the whole working space. Each sync [waits up to 1 s](bug-O5-two-fault-schedules.md) for it, and then uses the disk's remaining room.
A start above the limit releases the reserve, prunes what the state has, lets the state apply the rest, and prunes again. The position of the state also outlives a failure to load its files.

**Tests.** `stalled_state_keeps_its_records_until_the_disk_is_full` and `lowered_limit_prunes_a_full_disk_after_the_state_has_applied_the_log`. The tester's three cases lose nothing now; one run each, and three for the second symptom.

**Cost.** If the state's entries fill the disk, the node stops with a full disk instead of dropping them: in the first case, the only voter did. If the reserve is too small for the state's backlog, a lowered limit frees only the
segments before it, and the operator must free space. A start above the limit loads the state twice.

**What remains.** The age limit, and a backlog beyond the working space, still overtake a state whose files cannot be written. It then names the senders and fetches their entries.
