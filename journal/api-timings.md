# Timings through HTTP, and the design of delivery streams

## Problem

The client stream is part of every delivery's CPU cost, with a budget of 2 µs per record without payload. One node must also serve
many subscribers, and replay a long log without delaying the others.

## Method

`cargo bench -p nuhaven-node --bench api -- SCENARIO` runs node processes on loopback with real disks, MTU 1,280 and no pacing.
Payloads are 1 KiB unless stated. Every run checks that each client received the expected number of records.

The host was a 32-core AMD EPYC shared with compilers and other benchmarks, at a load average of 100 to 220. Tail latencies and
the cost of a wake-up are therefore inflated; compare figures only within a table.

## Results

| `idle N` | 10 nodes (2 runs) | 100 nodes (1 run) |
|---|---|---|
| CPU per node | 0.11 to 0.13% of a core | 0.16% |
| Peer traffic per node, each way | 530 to 550 B/s | 610 B/s |
| Resident memory, of which about 10 MB is the shared executable | 10 to 12 MB | 13 MB |
| Publish until saved, after a 300 ms pause, p50 / p99 | 15 / 26 ms, 26 / 38 ms | 205 / 347 ms |
| The same without a pause (1 run) | 153 / 163 ms | 211 / 330 ms |

A client that waits for each 201 pays three vote intervals per message, so it needs concurrency or `timeout_ms=0` for throughput.
At 100 nodes, all share one disk and the loaded host; that figure was not broken down further.

| `subscribers COUNT RATE`, 3 runs | HTTP thread, µs per message | p99 from signature to subscriber | Resident |
|---|---|---|---|
| 1 at 2,000/s, `--no-payload` | 2.5, 3.0, 3.0 | 250, 328, 338 ms | 39 MB |
| 1 at 2,000/s | 3.5, 3.5, 3.5 | 248, 256, 336 ms | 38 MB |
| 100 at 200/s | 210, 240, 260 | 242, 248, 249 ms | 20 MB |
| 1,000 at 200/s | 1,050, 2,135, 2,600 | 289, 353, 4,600 ms | 37 MB |
| 100 at 2,000/s | 55, 56, 71 | 273, 273, 5,700 ms | 50 MB |

The two multi-second figures came from consecutive runs, while an unrelated network on the host also stalled. A single live subscriber
misses the 2 µs budget: it pays for one wake-up and one write per log commit on top of the replay cost.

| `replay COUNT`, warm page cache, 3 runs | Time | Process CPU, µs per record |
|---|---|---|
| 1,000,000, `--no-payload` (546 MB) | 1.9, 2.2, 2.2 s | 1.7, 2.0, 2.0 |
| 1,000,000 (1,927 MB) | 3.0, 3.4, 3.6 s | 2.7, 2.8, 3.1 |

The node answered `/livez` 37 to 45 ms after starting on that log. The largest item in a replay without payloads is the BLAKE3 hash
that checks each header against its id (19%); no other function exceeds 6%.

## What each change gained

| Change | Before | After | Kept |
|---|---|---|---|
| Streams at the end of the log share encoded chunks (100 subscribers at 2,000/s, HTTP thread) | 131 to 147 µs per message | 55 to 71 | Yes |
| Chunks of 64 to 512 KiB by the number of open streams, instead of a fixed 128 KiB: 64 KiB records | 124 to 145 µs per record | 74 to 79 | Yes |
| The same, 1 KiB records | 3.4 to 3.6 | 2.9 to 3.1 | Yes |
| A 1 MB connection buffer instead of 64 KiB: 64 KiB records | 74 to 79 | 59 to 64 | No |

The fixed chunk size was the worst gap. Two 64 KiB messages with their headers did not fit, so each record cost two thread handoffs.
The larger connection buffer was rejected because hyper uses one limit for both directions: 4,096 clients without a token could make
the node hold 4 GB of request headers.

## Grouping writes

With votes per chain, a small network delivers continuously instead of once per vote interval, and every log sync woke every stream.

| Scenario, 32 cores at a load average of 40 | HTTP thread, µs per message | p99 from signature to subscriber |
|---|---|---|
| `subscribers 1 2000 --no-payload`, engine of release 0.1.0 | 2.0, 2.0, 2.5 | 216 to 272 ms |
| The same with votes per chain | 8.3, 9.1, 9.2 | 19 to 37 ms |
| The same with one write per 20 ms | 4.2, 4.5, 4.7 | 38 to 52 ms |
| `subscribers 1000 200`, engine of release 0.1.0 | 2,460, 2,470, 2,470 | 226 to 243 ms |
| The same with votes per chain; the thread is saturated | 4,659, 4,770, 4,994 | 47 to 219 ms |
| The same with at most 10,000 writes per second | 1,627, 1,714, 1,853 | 172 to 376 ms |
| `subscribers 1000 2000 --no-payload`, one run | 223 | 264 ms |
| `subscribers 1000 2000 --filtered`, one search per stream, before the indexes, one run | 749 | 5.2 s |
| The same with filters applied to shared chunks | 48, 50, 59 | 120 to 139 ms |

The rows of release 0.1.0 used the system allocator, and the others mimalloc. One subscriber misses the floor of 0.9 µs. Its profile is
flat: 40% is the kernel's wake-up and write, and no function of ours exceeds 4%. A replay, which runs with warm caches, costs 1.4 µs per record.
A longer interval would trade latency for the rest. Formatting each second's date once removed about 5% of the samples, which is below the noise of the total.
