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

## Exact rules

The [manual](../docs/storage.md#memory) has the summary.

| In memory | Size |
|---|---|
| The latest messages | 12 to 20 MiB |
| The latest payloads in the outbox | Up to 16 MiB |
| The indexes of the active segment and the two before it: 25 to 37 s of peak traffic | 4 MB each |
| The search index of the active segment | 1 MB, or 18 MB if every message has 64 links |
| The indexes of the last two older segments in which peers looked up many slots | 4 MB each |
| A Bloom filter of the idempotency keys of message format 1, among the last 3 to 4 million records | 0 to 8 MiB |
| Bloom filters of the newest 50 million [own keys](../docs/storage.md#idempotency-keys) | 1.3 bytes per key, or up to 8 in a small file |
| The index of the current state | About 420 bytes per entry, plus a subject above 24 bytes |
| The state of an update in the outbox, without its payload | About 400 bytes each |
| The id, location and votes of an undelivered message | 56 bytes each, under 80 with allocator overhead |

Everything else is read from disk, and never on the HTTP thread. The engine thread reads only for the node's own updates. A publish with a new key
reads 8 KiB of each `*.keys` file that has no filter, and of at most 1.5% of the others. A start rebuilds the filters in the background.

Each segment has an index by sender, content type, header timestamp, cited message, alias, subject, priority and area. A search reads about three
pieces of it per segment, or up to 20 for an area, and then only the records that may match. Nothing of a closed segment's index stays in memory.

A missing index is rebuilt from the headers, newest segment first. Until then a search scans that segment, with the same
result.

A segment closes at 128 MiB, 32,768 deliveries, 1/16 of the size limit or 1/8 of the age limit. The store keeps at most 100 files open.

`cargo run --release -p nuhaven-store --example benchmark -- OPTIONS` measures the store:

| `OPTIONS` | Measures |
|---|---|
| `--rate 2000 --batch-size 50 --skip-reads` | CPU per delivery at peak traffic |
| `--message-count 2000000` | Restart, replay and lookups with a log of 10 GB |
| `--message-count 10001500 --mean-payload-size 16 --batch-size 2000` | Searches in 10 million records (8 GB). `--attributes` adds those by subject, priority and area |
| `--save-keys --message-count 3000000 --mean-payload-size 16 --batch-size 200 --max-size-mib 1024 --skip-reads` | A sender whose keys fill their share twice |
| `--abandoned-count 1300000 --abandoned-payload-size 1000 --max-size-mib 4096 --rate 10000 --message-count 800000 --skip-reads` | Memory, sync latency and restart with 1.3 million undelivered messages |
