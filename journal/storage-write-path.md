# Storage write path

## Problem

The target was 5 µs of CPU per delivered 4.3 KB message. The first version took 20 to 31 µs. **The target is missed.**

All figures are from a 32-core nested virtual machine with ext4 and no journal, at a load average of 40 to 150, so they
vary by a factor of two between runs. Variants ran alternately or at the same time, three runs each.

| Buffered writes | Engine thread | Disk thread |
|---|---|---|
| 10,000 messages/s, 40 commits/s | 1.7 to 2.3 µs | 10 to 25 µs |
| 2,000 messages/s, 40 commits/s | 2.2 to 3.1 µs | 18 to 23 µs |

Files grow by 5.05 KB per message, and 5.17 KB are written including merges. The benchmark process peaked at 30 MB of
anonymous memory with 1,500 open messages and at 84 MB with 130,000, including its own copy of each open header.

## The kernel's share

A C loop of `pwrite` and `fdatasync` at 40 commits/s gives the lower bound. CPU per commit in µs:

| Method | 216 KB (50 messages) | 1,080 KB (250 messages) | 216 KB, 50 processes |
|---|---|---|---|
| Page cache | 575, 1,250, 1,104 | 2,606, 2,410, 3,220 | 497, 507, 769 |
| Page cache, preallocated | 485, 609, 752 | 1,068, 872, 2,702 | 630, 674, 564 |
| `O_DIRECT` with one copy | 411, 463, 528 | 916, 833, 684 | 392, 352, 362 |
| `O_DIRECT`, preallocated | 426, 434, 372 | 759, 830, 550 | 399, 386, 326 |

A commit costs 300 to 400 µs here whatever its size. At 2,000 messages/s and 40 commits/s that alone is 6 to 8 µs per
message, so only fewer commits can reach the target. An empty batch costs no fsync.

## Changes, each by itself

| Change | Effect at 10,000 messages/s | Kept |
|---|---|---|
| Encode a message reference as one byte string | Disk thread user time 7.6, 8.1, 8.5 → 7.5, 8.0, 8.5 µs. We had expected almost 1 µs. | Yes |
| Open slots in a hash map instead of a B-tree | 7.5, 8.0, 8.5 → 6.4, 6.8, 7.3 µs | Yes |
| Pending idempotency keys in a hash map | Engine thread 2.0, 2.2, 2.4 → 1.7, 2.0, 2.3 µs | Yes |
| `fallocate` of each block before its write | Disk thread 17.8, 20.1, 25.2 → 19.1, 22.5, 23.3 µs | No |
| `O_DIRECT` appends, padded to 4 KiB | Disk thread 17.8, 20.1, 25.2 → 7.4, 8.0, 10.3 µs. At 2,000/s: 18.0, 20.4, 23.0 → 14.9, 17.0, 17.7 µs | Yes, later as the default |

Preallocating whole segments was not built: 3,000 idle nodes on one machine would reserve 384 GB. Checksums are not a
cost: 0.18 µs per message with `crc32fast`, 0.12 with `crc-fast` and 0.30 with XXH3, on cached data.

## Why direct writes were off at first

Without the page cache, only the last 12 MB of messages are in memory. Anything older that a returning peer requests is a
random disk read on the engine thread: 115 to 581 µs instead of 8 to 28 µs. That endangers the 5 s of totality after a
partition. In whole nodes (5 nodes, `lan`, 2,000 messages/s) the gain was lost in the noise: 119, 109 and 108 µs per
delivery without, and 96, 107 and 115 µs with direct writes. It was not measured in whole nodes at higher rates or with
partitions.

## Making them the default

In whole nodes they save 4 µs per delivery at full size (`cpu.md`), for about 3 MB of memory. At 50 nodes and 2,000 messages/s the
gain is within the noise: 72, 67 and 69 µs without, 68, 71 and 65 with. Commit e7ebd60 addresses the reads:

- After six reads in a 4 MiB window, a thread loads it and the next one into the page cache. Each written window is loaded at most
  once. Reading a quarter of the last 60,000 messages in random order took 21, 25 and 27 µs each, against 6 to 7 µs after buffered
  writes and 134 to 159 µs from a cold cache.
- The message cache grows with the undelivered messages, from 12 to 48 MiB. An overloaded node can still exceed it, and its engine and
  HTTP threads then wait for the disk.
- A file system that answers `EINVAL` gets buffered writes. No test covers that path; only ext4 and tmpfs were run.

With 10 nodes at 2,000 messages/s on `lan`, recovery from an 8 s crash took 813, 456 and 491 ms, against 484, 408 and 414 ms with
buffered writes. A slow disk was not measured.
