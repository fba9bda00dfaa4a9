# O5: two of 3,000 fault schedules broke a promise

**Found by** a run of new seeds on 5ae992d6, and traced on that commit. The seeds give other runs with later code.

## Seed 831811: durability and totality

Node 3 had a limit of 1 MiB, and another program left it 2 KB of disk. Slow peers made its undelivered messages fill the limit. Without room for the working space, it pruned all history, and at 12.18 s also eight records
in the very sync that made them readable. Its client, at the end of the log, got `pruned`. The simulated client does not continue after that, which explains all 762 violations of totality and 860 of liveness.

Only node 3 was affected, and its error was explicit. But no client of that node could ever read those records, while the node reported `ready`.

**Fix.** A flush stops before a sync that would prune an entry which is less than 1 s old, and which a connected reader has not read. The disk thread announces the entries that it has written, and continues
once they are read or 1 s old. The current state is such a reader too. No disk space is held, so the node cannot stop as in the first attempt below.

**Tests.** `follower_at_the_end_of_the_log_reads_every_entry_on_an_almost_full_disk`, which was the expected failure, and `stalled_follower_delays_one_flush_by_1_s_on_an_almost_full_disk`.

On real processes, a node with 3 MiB free sent an outbox of 580 updates of 65 kB in 5.4 s, as before. Its stream got 580 records instead of 513. With 1 MiB free, it stops with a full disk, as before.

**Cost.** On such a disk, the node writes only as fast as its streams read. One that stalls delays a sync by 1 s and then gets `pruned`; a client can repeat that by reconnecting. With room for the working space, no sync waits
unless 256 MiB arrive within a second.

| Earlier attempt | Result |
|---|---|
| Lack of room prunes no unread record while the retained segments take less than a quarter of the limit (c73d6810) | It passed the test, and was undone. A tester (model-labelled) let a node with 3 MiB free send an outbox of 38 MB. It stopped with a full disk, even without subscribers, because the current state reads the log too. Release 0.9.0 continues. |
| Such records need room only for the history's headroom | The test failed as before. |
| Never prune unread records for lack of room | Not built. A stalled reader would fill the disk and stop the node. |
| Let the simulated client skip pruned records | Not built. It would hide the fault. |

## Seed 831274: 327 responses for updates that were never confirmed

Node 8 lost its disk and got a new key. A fence ignores the proposals of a retired key, so it continued from slot 0 of the old chain at 19.6 s. Slots 1 to 9 had ready votes, and were delivered from 20.2 s.
The first new original named slot 0 as its `prev`. The voters had pruned that slot, and it no longer ended its chain, so they could not compare its id. One of them echoed. The run ended at 50 s, before the stall fence at 80 s.

A sender now fences again when a message of its retired key is delivered above its last update, so its next update follows that one. If it has signed already, the rule for an [unconfirmed `prev`](bug-O2-sender-is-blocked.md) carries it after 3 s.

The second rule alone was tried first. If the old messages arrived before the signature, its fence then failed the new update as overtaken.

Test: `new_key_publishes_after_a_message_of_the_old_key_has_followed_its_tip`. Cost: one more fence in that case.
