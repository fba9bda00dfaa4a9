# Storage indexes

## Problem

A delivery is looked up by slot, id, idempotency key and position. Memory must not grow with history, and the whole
store had a budget of about 5 µs per delivery. All figures are from a 32-core AMD EPYC virtual machine that other
builds and tests were using.

## Options

Single runs. The embedded stores got 990,000 deliveries with three random 8-byte keys each, and no position table.

| Option | CPU per delivery | Bytes written per delivery | Miss | Peak memory |
|---|---|---|---|---|
| redb 5.0, 16 MB cache, one sorted transaction per 30,000 deliveries | 9.9 µs | 2,345 | 7.6 µs | 24 MB |
| fjall 3.1, 8 MB memtable and cache, one batch per 50 deliveries | 14.4 µs | 373 | 378 µs | 97 MB, 5 threads |
| Own tables and runs | about 1 µs for the in-memory inserts (profile); the file writes were not isolated | about 320 at 2 million deliveries, position table included | 11 µs at 2 million | 6 MB by construction |

fjall's miss time is process CPU, and probably includes compaction that was still running. We did not investigate: the
inserts alone ruled out both libraries.

One sorted file per segment was the first plan. It was dropped before it was built, because a publish looks up a key
that is usually absent, which would read one page in each of 160 files at the default retention. Bloom filters in memory
would grow with history. So runs are merged four at a time, in steps of a few milliseconds. Items sit in the page that
their hash predicts, so a run needs no index of its own. The hash is SipHash with a secret salt, since a Byzantine
sender chooses its idempotency key hashes freely.

## Results at 10 GB (2 million deliveries, single run)

| Operation | Time |
|---|---|
| Restart, warm / after evicting the guest's page cache | 22 ms / 33 ms (44 ms / 93 ms at 1 GB; the fill of the last segment decides) |
| Restart at 1 GB with 130,000 open messages | 302 ms / 494 ms |
| Replay with payloads, per record, warm / cold | 1.4 µs / 6.1 µs |
| `get_delivered_id`, last 20,000 / random with cold runs | 3.8 µs / 56 µs |
| `read_message`, random, warm / cold | 28 µs (150 MB/s) / 581 µs |

Cold random reads took 115 to 256 µs in the other runs. They miss the 100 MB/s target for catch-up and block the engine
thread, which is why appends go through the page cache (`storage-write-path.md`).
