# Batches and the Python package

## Problem

In the agency trial, Python published 28 updates per second in order, or 1,400 with 15 inversions in 8,000. The shipped subscriber had 207 lines, stored no checkpoint and verified nothing. The target is 10,000 ordered updates of 1 KiB per second from one Python client.

## The request

| Option | Verdict |
|---|---|
| Each line is independent | After a 429 for one line, its retry would follow later lines |
| All or nothing | The engine would need a reservation of quota and outbox, and an undo for signed updates |
| **Stop at the first refusal (kept)** | The published lines are a prefix, so the client sends the rest |
| One call to the engine thread per line | A busy engine reads its jobs once per batch of 20 ms |
| One call for all lines | 8,192 signatures would stop votes for about 0.4 s |
| **Groups of 512 lines (kept)** | A line that the engine holds, for a link, the fence or an overload, ends its group and is awaited |

By default the client sends a request only after the previous one is saved. Pending updates can be lost with a disk, and a request that passed them would leave a hole in the order. `wait=False` gives that up.

## The package

| Option | Verdict |
|---|---|
| Pure Python | Installs anywhere, but repeats failover, retries, the roster's format and the checks of a record: about 1,000 lines that have had dozens of bugs |
| **A binding of `nuhaven-client` with PyO3 (kept)** | One implementation. Building takes cargo and about 10 CPU minutes; one `abi3` wheel serves every Python version |

Documents cross the boundary as JSON, and msgspec converts them to typed classes. A single `publish` is a batch of one line, so there is one retry path.
The native subscription keeps a second checkpoint that lags by one record, because a copy of 3,000 entries per record would cost more than the record.

A test of `fork` found that parent and child drew the same idempotency keys from the thread's generator, so an equal update of the other process was dropped as a retry. Keys now come from the system.

## Measurements

`python/tests/benchmark.py`: 100,000 updates of 1 KiB, four nodes, a budget of 30,000 per second, until the last is saved. The machine was never quiet, and up to 25% of its time was stolen. **The target was reached only in the least loaded runs.**

| Load average of 32 cores | Default | `wait=False` |
|---|---|---|
| 61, 57 | 7,197 | 5,998 |
| 39, 39 | 6,767 | 7,037 |
| 16, 14 | 9,786 | 10,146 |
| 48, 49 | 5,522 | 5,845 |
| 34, 29 | 9,993 | 11,626 |
| 17, 23 | 6,253 | 6,516 |

- The first guess was the scan of all waiters in each iteration of the engine thread. It is under 2% of the profile.
- Signing was 39% of that thread with `ed25519-zebra`, and is 18% with AWS-LC, which the transport uses already. Its gain alone is known only from these shares: the rates before it, 5,256 to 6,179, had another load and other relays.
- The rest is flat: the lookup of keys 10%, delivery 13%, the socket 10%. The thread is idle for about a quarter of the time, probably between two requests.
- Not tried: encoding and uploading the next request during the current one, which could use that quarter.
- One run each on the same machine: 5,300 per second through `nuhaven batch` and 201 per second of 64 KiB, both with the default budget, and 54 per second in a loop of `publish`.

## On an idle machine

The same benchmark, alternately, on 32 otherwise idle cores:

| Build | Updates per second |
|---|---|
| Before | 13,199, 13,445, 14,807 |
| After the three changes below | 15,695, 15,206, 15,390 |

With the testnet's former budget of 10,000 per second, six runs gave 8,118 to 8,340, on `tmpfs` and on a disk alike. Why one sender gets only 82% of the budget is untraced. A new testnet now has 30,000.
The default roster's 11 MB/s cannot carry 10,000 such updates at all.

So the earlier misses came from the load. The changes were timed only together; the shares are from profiles under load.

- A poll visits only the waiters that have changed. The scan was about 10% of the engine thread, against the 2% above.
- The client encodes the next request during the current one. It still uploads that only after the previous one is saved.
- Lines are split with `memchr`, which was a ninth of the node's HTTP thread.

## Client throughput in release 0.8.0

Updates of 1 KiB per second, in runs of 100,000 with four nodes on loopback and their data in memory. Other work took most of the 32 AMD EPYC cores, and the slower runs are the busier ones.

| One client | Runs | Lowest | Highest | Client CPU per update |
|---|---|---|---|---|
| `publish_batch` until saved, with the default budget, which allows about 7,700 | 4 | 6,300 | 7,500 | 19 µs |
| The same with a budget of 30,000 per second | 6 | 5,500 | 10,000 | 18 µs |
| The same with `wait=False` | 6 | 5,800 | 11,600 | 19 µs |
| `Subscription` | 16 | 25,800 | 90,500 | 20 µs |
| The same with `roster_file` | 16 | 6,900 | 12,000 | 95 µs |

The publisher's node limits the rate, with about one core. A member needs a [hub's quota](../docs/roster.md) to sustain it. A loop of `publish` waits for each update, and gets about 50 per second.
