# O4: a restart on a disk that another program had filled pruned the whole history

**Found by** a tester of 0.9.0 (model-labelled), on real processes with default settings.

**Symptom.** A node had 10,000 records of 45 MiB on a disk of 1 GiB. After one or two restarts on the full disk it had none, and reported `ready`.

**Cause.** Each start derived the default limit from the free space, with the directory's size as its minimum. The log needs headroom below its limit, so a limit that equals the directory's size prunes at once.
Its segments were those of the earlier limit, and the oldest had all records.

**Options.**

| Option | Result |
|---|---|
| The directory's size plus a margin | Not built. On a shared disk, each restart would raise the limit by that margin until the disk is full. The keys' share is a fraction of the limit, so no fixed margin keeps them. |
| The exact limit at which the log prunes nothing | Not built. The first vote after the start exceeds it. |
| Three quarters of the disk's capacity | Not built. A shared disk would fill. |
| **The default never falls below that of the last start, unless the disk itself is smaller** | Chosen. A restart then prunes exactly what the running process would have pruned. |

The last default is the name of an empty file, `768.size-limit`, which a disk without a free byte can create and 0.9.0 ignores. A stated limit only lowers it, so "set it to 0 to fit the disk" still works.
A directory without the marker keeps its size, or 16 times its largest segment, which is the least limit under which that segment can have been written.
At first it got three quarters of the capacity if it exceeded three quarters of its space. A tester of this fix (model-labelled) showed that an upgrade then filled a shared disk, and still pruned everything with slightly more free space.

The first version kept the directory's size as a minimum. Another tester (OP2, model-labelled) showed on 0.9.0 that this minimum includes the current state, and so raised the limit at each restart until the disk was full: 192, 218 and 246 MiB of 256.
The marker has replaced that minimum, and `*.state` files no longer count as space for the log.

**Tests.** `default_limit_does_not_fall_when_another_program_fills_the_disk`, and the others in `disk_space.rs`.

**Cost.** If other programs take over a quarter of the space for good, a restart no longer shrinks the history to fit. The node reports `disk_space_low`, and the operator frees space or states a limit.
