# Memory and speed of large simulations

## Problem

Five simulated seconds of 3,000 nodes at 2,000 messages/s ran out of memory at 119 GB. The aim was 60 GB, or 20 MB per node,
with the product's engine and log. **The `mixed` run now finishes, but needs 77 GiB.**

## Heap profile

Sampled with jemalloc's profiler at the peak of a 5 s `mixed` run of 400 nodes. Figures for 3,000 nodes are from a 2 s run. Each row is one allocation
site, so it shows what that change gained by itself. The total fell from 28.7 to 14.8 MB per node by ede5ac3, of which 0.9 MB came from fewer pulls.

| Allocation | MB per node before | After | Change |
|---|---|---|---|
| Table entries | 6.0 | 2.4 | Chunks of 64 instead of doubling, a boxed body, and a `Slot` of 10 bytes instead of 16 |
| Simulated log | 4.2 | 1.0 | References and messages are indexes into one shared dictionary |
| Vote cells | 3.9 | 2.8 | Growth by 512 cells instead of doubling |
| Log index entries | 2.5 | 1.2 | A compact entry for deliveries without notes, and growth by 4,096 |
| Header copies | 2.6 | 0 | The simulated log holds the payload anyway, so headers refer to it |
| Unbound groups | 1.1 | 0.4, plus names | Names are on the heap. Most inline room was spare capacity: 3.1 MB at 3,000 nodes |
| The announcer's ids | 0.8 | 0.2 | Only those that subscribers retain |

Shared rosters, one slot tree per 8 senders and exact frontiers address sites of 0.5 to 0.9 MB each at 3,000 nodes. Their gains were not measured apart.

## Evicting vote cells

With all of that, the full run passed 74 GiB after 65 CPU-minutes, and I stopped it. Cells were the largest site. I had rejected
evicting those of decided messages, because it changes the path that counts votes. It cut the peak of a 300-node run from 3.5 to 3.0 GiB, and the full run had
66 GiB after the same CPU time.

- `bench-node --mtu 60000 --duration 8` on a busy machine, alternately: 110, 119 and 117 µs without it; 116, 118 and 108 µs with it. Memory: 99 MB, then 87 to 96 MB.
- The state hash changed, which it should not have. My first guess, the order of staged tiles, did not explain it alone. The check for needed votes also read
  the low bits of a bound cell as votes. With that fixed and the tiles sorted in both builds, the hashes are equal.

## Allocator and speed

Single runs of 400 nodes on a busy machine.

| Option | Result |
|---|---|
| No purging of free pages (kept) | System time 35 to 15 s, of 375 s in total; the same peak |
| No huge pages | 2% less memory, 16% more user time |
| glibc `malloc` | 11% less memory, 54% more user time |
| Sleep until the next batch, as the daemon does (kept) | 5% less CPU time, where I had expected far more. The p50 rose from 852 to 910 ms: polling every 5 ms had understated it |

The profile at 3,000 nodes is flat. Counting votes and hashing groups lead with 6% each, and the harness's own functions take 6% together.
A much faster run would have to skip engine code. Not built: spilling logs to disk, and 16-bit cells, which would lose the handle's generation.

## Full run

One run at 5593c93 plus the cell eviction (4c1dd21), on `wan` with 600 Byzantine members and 12 threads.

| Behavior | p50, p99, max ms | Violations | Ingress, egress ratio | Peak GiB | CPU, wall minutes |
|---|---|---|---|---|---|
| `mixed` | 1,430, 1,985, 4,460 | 0 | 2.10, 3.78 | 77.5 | 131, 15 |

Eleven attack counters of a 600-node `mixed` run at 1fb3c04 stayed at zero in this one, among them excess messages, mutated packets and replays. The cause was not isolated.
The `silent` run was not repeated.

## With the real transport and votes per chain

At c4d435f, 5 s of 3,000 nodes under `silent` passed 69 GB, and I stopped the run. These are sites in a heap profile of 50 GB.
The sizes afterwards are computed from the layouts; the changes were not measured apart.

| Allocation | GB before | After | Change |
|---|---|---|---|
| Tips per voter and sender | 15.0 | 4.6 | A one-byte offset from a base per 52 voters |
| Sessions and peers | 9.5 | 9.5 | None |
| Claim flags per voter and sender | 2.8 | 0.4 | A bit set |
| Empty control queues | 0.7 | near 0 | Freed |

Logs grow by roughly 300 bytes per delivery once segments close, which was 3.5 of 9.8 GB at 400 nodes under `mixed`. `--spill-dir` moves most of that to a file.
The state hash of a 60-node `mixed` run is the same before and after all four changes.

| 3,000 nodes at 2bacb98, 5% slow, `--spill-dir` | Peak GB | CPU minutes | Result |
|---|---|---|---|
| `silent`, 5 s | 62 | 51 | p50 2.8 s, p99 5.4 s, all delivered, no violation |
| `silent`, 10 s | over 68 | over 58 | Stopped at the memory limit |
| `mixed`, 2 s | over 69 | over 25 | Stopped at the memory limit |

Speed did not get attention beyond a profile, which is flat: no function has over 7% once the heap has grown. Start-up, with 3 million
handshakes, takes about a fifth of the 5 s run. Not built: sharing X25519 results between the two sides, which would put a simulation hook in the key exchange, and tips only for
active senders, since most members send within 10 s.
