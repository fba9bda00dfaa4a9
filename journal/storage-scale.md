# The log's cost: open messages, CPU and searches

Figures are from the store's `benchmark` example, built against both commits, on a 32-core AMD EPYC virtual machine with ext4,
at a load average of 27 to 54. `docs/storage.md` has the options.

## 1.3 million open messages

Every checkpoint listed all of them, retention copied whole files of them at once, and a start read them all. Paging covered only
ready votes.

| 10,000 messages/s, 4 GiB limit | 15639e2, one run | Now, two runs |
|---|---|---|
| Sync latency, p99 | 6.7 s | 79, 374 ms |
| Sync latency, maximum | 9.6 s | 402, 649 ms |
| Disk thread per message | 28.8 µs | 7.9, 8.1 µs |
| Bytes written / directory size | 17.9 / 7.0 GB | 6.8 / 3.7 GB |
| Restart, cold | 2.0 s | 0.26, 0.33 s |

Three changes were measured only together: a snapshot that is written in steps and serves many checkpoints, relocation that is
paced and skips files that are mostly open, and a start that reads no voted message. Paging everything would save the remaining
59 bytes per message (the slope from 650,000 to 1,300,000), but would put a disk read into each delivery of a backlog, so paging was
removed. The model test found one bug: a discard between a snapshot's start and its visit of that version hid the version's
ready vote after a restart.

## CPU per delivery

**The floor of 2.4 µs is missed by far.** Engine plus disk thread at 2,000 messages/s, kernel included, with a key lookup for each
delivery. Both builds ran at the same time.

| Syncs per second | 15639e2 | Now, with the search index |
|---|---|---|
| 40 | 13.3, 13.1, 12.8 µs | 12.2, 12.4, 11.7 µs |
| 25 | 11.5, 11.2, 10.7 µs | 10.3, 10.9, 10.3 µs |

A C loop that sleeps, appends 232 KiB with `O_DIRECT` and syncs takes 199 to 218 µs of CPU. It takes 162 to 187 µs with preallocated
extents, and 148 to 171 µs when it overwrites. `O_DSYNC` gains nothing reliable. At 40 syncs/s that is 3 to 4 µs per delivery, so fewer
syncs gain more than any change below. The checksum and the copy to an aligned buffer take 1.5 µs. The rest is a long list of
cache misses, because the threads sleep between syncs.

| Change, each on top of the previous | Effect | Kept |
|---|---|---|
| Format 2: compact votes, no second encoding pass, search terms | +0.5 to +0.9 µs; 3% less disk | Yes |
| Index table with prefetching | +0.2 to -1.0 µs | Yes |
| Open versions by sender instead of in a hash map, together with sector samples (+0.24 µs by profile) | 0 to -1.0 µs | Yes |
| One-word Bloom filters for keys | -0.8 µs, one run | Yes |
| Preallocation beyond the end of the file | -0.8 µs in one run, +0.3 µs in another | Yes, on the C loop's figures |
| Non-temporal stores for the copy | -0.33 µs by profile | No: unsafe code for 0.3% of a node |
| Prefetching a payload before its checksum | -0.1 µs by profile | No |

We had expected compact votes to save CPU. They save space: a vote without its id needs one more lookup.

## Searches

Each segment has sorted postings, in which sender, type, time, citation and alias are all ranges of one integer. Two options were
dropped on paper. Rows of 16 bytes need 512 KB of reads per segment. A minimum and maximum time per segment is spoiled by one
sender with a wrong clock.

| Latest 50 of 10 million records, two runs | Warm | Cold |
|---|---|---|
| A usual sender | 0.4, 0.6 ms | 9, 17 ms |
| A sender with 50 messages in the whole log | 3.8, 4.8 ms | 54, 76 ms |
| That sender and a common type | 15, 17 ms | 94, 97 ms |
| The oldest thread (10 replies) | 4.3, 4.5 ms | 50, 63 ms |

A cold search costs two reads per segment, so a spinning disk will miss 100 ms. Merged postings would fix that, at the price of more
writes for the main job.
