# CPU per delivery

**Problem.** A node of a 3,000-member network may spend 130 µs per delivery (goal 90). Runs of 50 nodes cannot show that cost,
because 512 voters cause most of it. `nuhaven-harness bench-node` gives one real node that traffic. It first measured 178 µs.

**Result.** A median of 110 µs alone (98 to 130), and 121 µs with 12 nodes on 8 cores (116 to 128), with default settings on a
processor without AVX-512. The requirement holds, apart from one run at 130.1, and the goal is missed. See
[the second series](#second-series); the sections before it end at 117 and 139 µs.

## Method

An otherwise idle 32-core AMD EPYC virtual machine without performance counters. 3,000 members, 2,000 messages/s, MTU 60,000,
12 s per run. All variants of a table ran at once, 12 nodes pinned to 8 cores as on a crowded host, with their puppets on other
cores. Each row lists three runs. Compare within a column, not between tables: similar code gave 134 and 139 µs on two machines.
Differences below about 3 µs are noise. Every run delivered every message.

## Each change by itself

Each row adds one change to the row above. The gain is the median of the three differences.

| Commit | Change | µs per delivery | Gain |
|---|---|---|---|
| d52a794 | | 216, 215, 207 | |
| c2c17f9 | Vote bits in tiles of 64 adjacent handles | 193, 192, 184 | 23 |

| Commit | Change | µs per delivery | Gain |
|---|---|---|---|
| ff9a7ca | | 211, 178, 175 | |
| 148a82e | Bit-sliced counters, one update per tile and frame | 207, 170, 169 | 6 |
| 126a789 | Frontier and table indexed by sender | 201, 169, 167 | 2, within the noise |
| 0a203e9 | A blocked group is read again only when all its names are known | 203, 166, 168 | none |
| df4c4f1 | A busy node reads its input once per batch instead of every 5 ms | 188, 156, 154 | 14 |
| 0f41e44 | Frames are applied after the signature batch (and 2872b4a, which this workload does not exercise) | 175, 153, 149 | 5 |
| ca88678 | SHA-256 of 16 groups at once | 178, 156, 151 | none (2 worse) |
| fa700fd | Direct-mapped cache of recent names | 178, 155, 147 | 1, within the noise |
| f4359d5 | Fat LTO and one codegen unit (`--profile dist`) | 174, 144, 141 | 6 |
| f4359d5 | mimalloc without huge pages | 167, 139, 137 | 5 |
| f4359d5 | mimalloc with huge pages | 164, 132, 134 | 7 |
| | `direct_writes` | 146, 133, 131 | 3; 19 in the first run |

| Commit | Change (release profile) | µs per delivery | Gain |
|---|---|---|---|
| 746fd24 | | 150, 151, 146 | |
| 361fa75 | Prefetch sessions, cells and entries; decode names without branches | 143, 147, 143 | 4 |
| e990ecf | `u16` counters with masked AVX-512 additions | 147, 149, 146 | none; reverted in d94a6e2 |

Costs: reading once per batch adds 8 ms to the node's p99, and needs a large receive buffer. With a small one the node reads
every 5 ms as before. mimalloc raises peak memory from 65 to 74 MB, and huge pages to 109 MB (nearly idle: 23 to 36 MB).
`MIMALLOC_ALLOW_THP=0` turns them off. Fat LTO has its own profile because of its build time.

## Settings

`dist` build at e990ecf. The latency is mostly the benchmark's timing model, so only its differences mean anything.

| Setting | µs per delivery | Packets/s in | p99 ms |
|---|---|---|---|
| Default, the node alone on the machine | 126, 106, 117 | 5,450 | 744 |
| Default | 144, 139, 133 | 5,440 | 750 |
| The subscriber reads payloads | 138, 142, 143 | 5,440 | 751 |
| MTU 1,500, paced at 190 Mbit/s | 154, 155, 135 | 12,220 | 747 |
| Direct writes | 133, 138, 131 | 5,450 | 747 |
| Direct writes, batch interval 40 ms | 127, 129, 124 | 5,100 | 821 |
| Direct writes, vote interval 200 ms | 121, 118, 118 | 3,900 | 905 |
| Direct writes, vote interval 250 ms, batch interval 40 ms | 107, 107, 106 | 3,050 | 1,103 |

## Against the roofline

Shares of one `perf` profile at f4359d5 (release profile, on a loaded machine), times its total of 150 µs.

| Part | Measured µs | Roofline µs | Remark |
|---|---|---|---|
| Signature | 7 | 11 to 26 | See `signature-verification.md` |
| BLAKE3 | 5 | 2 | A 1 KiB payload is one chunk, which BLAKE3 hashes serially |
| Payload and vote packets | 50 | 15 to 26 | Kernel 31, transport 9, AES-GCM 7, copies 4. The kernel's part includes loopback delivery |
| Vote decoding, binding and counting | 38 | 18 to 31 | Binding and bitmaps 23, SHA-256 8, counters 5, claims of unknown names 2 |
| Log and client stream | 19 | 7 | Kernel 9 |
| Rules, table, allocator and the remainder | 31 | not listed | No function above 5 |
| Total | 150 | 53 to 92 | |

The profile is flat: its largest function has 5%. In the annotated functions most samples follow a load of per-peer or
per-message state, so the bottleneck is memory latency and packet count rather than arithmetic.

## 50 nodes

`run --nodes 50 --rate 2000` on `lan`, MTU 1,500 unless stated, one variant after another.

| Variant | µs per delivery | p99 ms |
|---|---|---|
| ff9a7ca | 99, 93, 95 | 277 to 288 |
| fa700fd | 80, 82, 86 | 275 to 292 |
| e990ecf, `dist` binary | 72, 70, 73 | 267 to 286 |
| The same with MTU 60,000 and direct writes | 68, 68, 70 | 258 to 288 |
| The same with intervals of 40 and 125 ms | 64, 65, 65 | 636 |

Alternating with iroh-gossip through `nuhaven-peers run`, both in the release profile with mimalloc, at 71dd7d9: Nuhaven 84,
80 and 79 µs, iroh-gossip 175, 151 and 149 µs. The ratio is 0.53, against a required half and a goal of a third. The `dist`
figure above would give 0.48, but comes from another machine. iroh-gossip got 0.6%, 99.9% and 2.1% of the messages to every
node, and Nuhaven all. In a profile of 24 nodes, the disk and HTTP threads, which iroh-gossip lacks, were a third of the CPU.

## Wrong guesses

- **That arithmetic was the cost.** Bit-sliced counting was expected to save 25 µs and saved 6. The parallel SHA-256 cut hashing
  from 9% to 5% of the samples, yet the total did not move. Allocation rose from 4% to 6% with its batch vectors. It was not
  measured again with mimalloc. Alternating two or four SHA-NI streams gave only 625 and 577 instead of 770 ns per group.
- **That the allocator and huge pages do not matter.** They gained little at 10 to 12 nodes, and 12 µs with 512 voters.
- **That a stalled node collapsed because of its CPU.** One run fell 25 s behind, with 16% of the samples in slot lookups for vote
  replies; 2872b4a does those once per query. But a 3 s pause still collapsed, because the puppets claimed to have delivered
  nothing. With truthful frontier replies (f9d72dd), single runs delivered the backlog 2.2 s after a 3 s pause and 1.8 s after a
  6 s pause. The gain of 2872b4a alone is not measured.

## Second series

A 32-core AMD EPYC virtual machine of family 25, without AVX-512, in the release profile. The host's other tenants move all
results by up to 40% within minutes, so only runs at the same time are comparable. Every run delivered every message.

### Before and after

`bench-node --duration 10 --mtu 60000 --nodes 3000`, alternating. The last column ran for 12 s with four nodes of each of three
commits at once, and gives their means.

| Commit | Alone, 8 runs | Alone, 3 earlier runs | 12 nodes on 8 cores |
|---|---|---|---|
| 1fb3c04 | 108, 113, 116, 117, 134, 134, 141, 154 | 119, 108, 105 | 151, 139, 138 |
| adb29ba, the last change below | | | 123, 119, 117 |
| c378fae | | 115, 107, 115 | 125, 121, 118 |
| a670999 | 98, 101, 105, 107, 114, 116, 127, 130 | | |

Each of the eight pairs gained 8 to 16%, but the ranges overlap, and the three earlier pairs showed no gain. The p99 went from
744–748 to 747–751 ms. Peak memory went from 99–107 to 89–96 MB, through other changes than these.

### Each change by itself

16 nodes on 8 cores; each figure is the mean of two nodes. Each row adds one change to the row above.

| Commit | Change | µs per delivery | Gain |
|---|---|---|---|
| 1fb3c04 | | 136, 140, 151 | |
| dc603e9 | Prefetch the next peers' sessions, and flush after every 32 frames | 136, 137, 147 | 3 |
| 98fdb57 | AES-GCM from `ring`, whose keys are inside the session; aws-lc keeps them behind a pointer | 132, 133, 143 | 4 |
| 02c4585 | Two-way name cache, also for slot lookups; one allocation per detached header | 133, 131, 142 | 1, within the noise |
| c06a208 | Prefetch cells one frame ahead instead of 16; bind groups as slices | 126, 132, 137 | 5 |
| e7ebd60 | Direct writes by default; see `storage-write-path.md` | 126, 128, 133 | 4 |
| not kept | Fat LTO in the release profile | 124, 125, 134 | 2, within the noise |

12 nodes on 8 cores. The host was overloaded during the third unpaced run. The last two rows each change adb29ba.

| Commit | Change | Unpaced | Paced at 100 Mbit/s | Gain |
|---|---|---|---|---|
| | | 126, 128, 175 | 134, 135, 140 | |
| e00b1eb | Two SHA-256 computations alternate | 124, 125, 170 | 126, 128, 134 | 3; 7 paced |
| 0c653db | Frames wait for the signature batch in every iteration; no roster lookup for sample members | 121, 125, 169 | 126, 127, 129 | 1, within the noise |
| adb29ba | Signature batches are aligned with frames; adds 4 ms to the p99 | 120, 122, 172 | 127, 122, 127 | 1, within the noise |
| not kept | mimalloc 2 instead of 3 | 117, 122, 164 | 123, 122, 124 | 3; none at 100 nodes |
| not kept | Frames are applied only before a commit | 116, 120, 168 | 123, 120, 123 | 4 |

Applying frames only before a commit would start pulls up to 65 ms later, and pulls determine the p99 under attack. Fat LTO
stays in the `dist` profile, which the Debian package uses.

### What failed

**A four-lane AVX2 back end for signatures** (5b468a0, removed in 902a012). Instruction counts predicted 10 µs per signature. In
batches of 40 it took 17.3 µs, and `curve25519-dalek` 15.5, both on a processor of family 26. Lanes need fixed windows, about 100
point additions per signature against about 70, and our field multiplication was no faster than the library's.

### What remains

Shares of a profile at 902a012, on a loaded processor with AVX-512:

| Part | Share |
|---|---|
| Kernel on the engine thread, mostly for 10,000 packets/s | 22% |
| Vote decoding, binding, hashing, counting and claims | 24% |
| Rules, table and the rest of the engine | 19% |
| Disk and HTTP threads | 14% |
| Signatures, BLAKE3 and AES-GCM | 10% |
| Allocator and copies | 7% |
| Transport | 4% |

No function exceeds 5%. The only measured way to gain another 20 µs is longer vote and batch intervals, which cost latency.

Not tried: profile-guided optimization, BLAKE3 across messages (serial chunks are 1.6% of the profile), smaller log records, a
cache of link ids, and io_uring.
