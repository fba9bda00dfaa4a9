# Comparing with gossipsub and iroh-gossip

## Problem

A ratio against another library means something only if that library gets the same messages, the same cores and its best
settings. `peers/` is a separate Cargo workspace with one driver per library and one process per node.

## Commands

From the repository root, on an otherwise idle machine:

```sh
cargo build --release -p nuhaven-harness
cargo build --release --manifest-path peers/Cargo.toml

# CPU per delivery, alternating the systems (about 30 s per run)
for seed in 1 2 3; do for system in gossipsub iroh-gossip nuhaven; do
  peers/target/release/nuhaven-peers run --system $system --nodes 50 --rate 1000 --seed $seed
done; done

# Highest rate within a p99 of 2 s at 50 and 100 nodes, to within 13% (5 to 8 runs per system and size)
peers/target/release/nuhaven-peers sweep --duration 10

# One system, from a better first guess; arguments after -- go to `nuhaven-harness run`
peers/target/release/nuhaven-peers sweep --systems nuhaven --nodes 50 --start-rate 8000 -- --dir /some/disk
```

Each run prints one JSON line. A latency of `null` is infinite.

## What is equal, and what favors whom

- The workload is the output of `nuhaven-harness generate`. Latency runs from the scheduled publish to the last node.
- Every system signs and verifies each message once with Ed25519, and encrypts its links. iroh-gossip has no message
  signatures, so its driver signs the payload's BLAKE3 hash, which is the cheapest way.
- In favor of the libraries: they ignore links, write nothing to disk, and deliver inside the process, with no HTTP client.
  Their byte counts exclude IP headers (iroh-gossip) or all framing below gossipsub.
- Each library node has one tokio thread, since there are more nodes than cores. More threads were not tried.
- iroh's relays, address lookup services and port mapping are off; all sockets are on 127.0.0.1.

## Tuning

Single 4 s runs at 50 nodes, on 32 cores that were shared with compilers (load average above 20). They rank settings; they
are not figures to quote. Differences of 10% are noise.

| iroh-gossip 0.101 at 400 messages/s: active view, graft timeout, dispatch timeout | CPU µs per delivery | Bytes per payload byte | p99 ms |
|---|---|---|---|
| 5, 80 ms, 5 ms (library defaults) | 444 | 1.52 | 286 |
| 5, 80 ms, 20 ms | 350 | 1.55 | 381 |
| **5, 80 ms, 50 ms (chosen)** | 301 | 1.52 | 448 |
| 5, 160 ms, 20 ms | 362 | 1.53 | 563 |
| 5, 400 ms, 50 ms | 312 | 1.40 | 1,814 |
| 4, 80 ms, 20 ms | 289 | 1.39 | 447 |
| 4, with tree optimization off (two runs) | 274, 298 | 1.34, 1.35 | no message reached every node |
| 3 (two runs) | 256, 312 | 1.18, 1.19 | no message reached every node |

Batching announcements gained 32% by itself. A long graft timeout was a wrong guess: it saved few bytes and no CPU, and
quadrupled the latency, probably because many senders keep changing the one shared tree. An active view of 4 saved 17% in the
one run of three in which all nodes were reached; `--active-view-size 4` gives the library that best case.

| gossipsub 0.50 at 150 messages/s: mesh size, IDONTWANT threshold | CPU µs per delivery | Bytes per payload byte | p99 ms |
|---|---|---|---|
| 6, 1,000 bytes (library defaults) | 949 | 4.05 | 182 |
| 6, 16 KiB | 888 | 4.33 | 236 |
| 4, 16 KiB | 625 | 2.92 | 326 |
| **3, 16 KiB (chosen)** | 518 | 2.00 | 98 |
| 2, 16 KiB | 436 | 1.44 | 20% of the messages missed a node |

Flood publishing was off and each node dialed 4 peers in all of these runs. The smaller mesh gained 42% by itself.

## Results

A 32-core AMD EPYC virtual machine without AVX-512, release profile, default settings, seeds 1 to 3, alternating the systems.
iroh-gossip had `--active-view-size 7` at 100 nodes. Nuhaven ran the `nuhaven` binary through `nuhaven-harness run --network lan
--byzantine 0 --drain-timeout 5 --verify-timeout 1 --node-binary PATH`. gossipsub, the slower library, was not measured again.

### CPU per delivery with relay trees: one half is narrowly met, one third is missed

Commit c3eda0e, 6 s per run. Figures are µs; the ratio is of the medians. Single pairs range from 0.39 to 0.53.

| Nodes, messages/s | Nuhaven | iroh-gossip | Ratio | p99 ms, Nuhaven | p99 ms, iroh-gossip |
|---|---|---|---|---|---|
| 50, 1,000 | 82, 87, 80 | 211, 168, 167 | 0.49 | 240, 255, 268 | 482, infinite, 479 |
| 50, 2,000 | 66, 67, 69 | 164, 138, 140 | 0.48 | 269, 287, 273 | 482, 478, 485 |
| 100, 500 | 128, 125, 133 | 269, 267, 251 | 0.48 | 304, 279, 306 | 404, 452, 458 |
| 100, 2,000 | 71, 72, 78 | 178, 158, 159 | 0.45 | 331, 337, 365 | infinite, 687, 632 |
| 100, 500 for 20 s, seed 1, at 498420e | 119, 119, 111 | 299, 253, 274 | 0.43 | 273, 294, 276 | 433, 463, 433 |

At 100 nodes and 500/s, about half of the improvement over the first results is iroh-gossip's higher figure. It now has the larger
active view, without which it does not reach all nodes. Against its earlier 226 µs the ratio would be 0.57.

### With coded stripes: one half is missed

Release 0.9.0, 50 nodes, 1,000 messages/s for 6 s, seeds 1 to 3, alternating, without AVX-512. **The machine waited for its host about as long as it computed**, so every figure is too high, and the series needs repeating on a quiet one.

| | Nuhaven | iroh-gossip | gossipsub |
|---|---|---|---|
| CPU, µs per delivery | 219, 230, 163 | 228, 226, 221 | 380, 352, 339 |
| p99, ms | 655, 559, 229 | 523, 574, infinite | 991, 1,515, infinite |
| Share delivered everywhere | 1, 1, 1 | 1, 1, 0 | 0.996, 0.993, 0.23 |

The ratio of the medians is 0.97. Neither 100 nodes nor the highest rate was measured with the stripes.

### Highest rate: missed on one shared disk

Commits 5593c93 to c378fae, 10 s per run. Each entry is a rate and the p99 of its three runs in ms. A dash is infinite: over 1% of
the messages were missing somewhere at the end. Bold is the highest rate that passed three times.

| System, nodes | Runs |
|---|---|
| iroh-gossip, 50 | 3,500: 638, 508, 510; **4,000**: 577, 515, 521; 4,500: –, 594, 670 |
| iroh-gossip, 100 | **2,000**: 702, 495, 557; 2,250: –, 1,369, 1,156 |
| Nuhaven, 50 | **5,000**: 417, 386, 402; 5,500: 3,442, 445, 551; 6,000: –, 4,636, 5,670; 7,000: 834, –, 4,947 |
| Nuhaven, 100 | **2,500**: 857, 385, 422; 2,750: 833, 2,868, 2,958; 3,000: –, 5,720, 5,168; 3,500: –, –, 4,396 |
| Nuhaven with buffered writes, 50 | 5,000: –, 440, 412; 6,000: –, 2,779, – |
| Nuhaven with buffered writes, 100 | 2,500: –, 389, 488 |
| Nuhaven on tmpfs (not durable), 50 | 8,000: 4,487, 338, 326; 9,000: 2,044, 375, 700 |
| Nuhaven on tmpfs (not durable), 100 | 4,000: 426, 372, 396; **4,500**: 1,964, 444, 524 |

An earlier tmpfs series at 498420e was worse: 9,000 at 50 nodes gave –, 554 and 2,554, and 4,500 at 100 gave 436, 3,929 and 1,831.
Those rates take 81 to 94% of all cores.

| Highest rate over iroh-gossip's, by the median run (required 2, goal 3) | 50 nodes | 100 nodes |
|---|---|---|
| One shared disk | 1.2 | 1.1 |
| tmpfs, not durable | 2.0, without margin | 2.0, without margin |

iroh-gossip was not run above 4,500 and 2,250, so these ratios are upper bounds.

**Wrong guess: that the page cache caused the disk's limit.** Direct writes did not raise the rate. Fifty parallel
`dd bs=2M oflag=direct,dsync` write 1.7 GB/s in total. Twice iroh-gossip's rate needs 1.7 to 1.9 GB/s for the payloads alone, so
no record format can reach it on this disk. Near the limit the median latency stays at 300 to 540 ms while the p99 jumps to about 5 s.
That equals the write deadline of Linux's `mq-deadline` scheduler, but the cause is not confirmed.

Runs that were cut off with a backlog reported liveness and totality violations. One at 100 nodes and 4,500/s also reported 60
durability violations, which the checker also reports when a sender's own stream lags at the end. Three repeats with a search of the stored
logs found no loss; see `journal/promise-check.md`. An overloaded run at 50 nodes and 6,000/s with 30 s to drain had a p99 of 5.3 s, delivered everything and had no violation.

## First results

Commit 125a029, release profile, one otherwise idle 32-core AMD EPYC virtual machine with one disk. All systems use mimalloc.
Nuhaven has MTU 1,500 and iroh its default QUIC packet size; gossipsub's TCP has the larger loopback MTU.
Nuhaven ran with `-- --drain-timeout 5 --verify-timeout 1`.

### CPU per delivery

`nuhaven-peers run --duration 6`, seeds 1 to 3, alternating the systems. Figures are µs; the ratio is of the medians.

| Nodes, messages/s | Nuhaven | iroh-gossip | gossipsub | Nuhaven / iroh-gossip |
|---|---|---|---|---|
| 50, 1,000 | 100, 96, 90 | 183, 183, 166 | 448, 428, 439 | 0.52 |
| 50, 2,000 | 81, 79, 73 | 149, 151, 150 | 285, 283, 289 | 0.53 |
| 100, 500 | 146, 157, 148 | 232, 226, 215 | 494, 472, 452 | 0.65 |
| 100, 2,000 | 85, 79, 91 | 151, 148, 142 | 255 (one run) | 0.57 |

The p99 of the same runs, in ms. A percentage replaces an infinite p99: the share of messages that reached every node.

| Nodes, messages/s | Nuhaven | iroh-gossip | gossipsub |
|---|---|---|---|
| 50, 1,000 | 280, 259, 256 | 450, 450, 461 | 20, 32, 24 |
| 50, 2,000 | 253, 263, 260 | 486, 472, 550 | 1,038, 97%, 98% |
| 100, 500 | 298, 282, 270 | 502, 0%, 2% | 37, 23, 24 |
| 100, 2,000 | 319, 320, 354 | 1%, 0%, 0% | 86% |

Only Nuhaven delivered every message everywhere in all of these runs. Below saturation, gossipsub has about a tenth of its
latency. One run at 50 nodes and 2,000/s with `--direct-writes`, which was not yet the default, cost 67 µs (0.45), so the page
cache accounts for about the size of the miss there.

### Highest rate within a p99 of 2 s

`nuhaven-peers sweep --duration 10`, one run per rate. Each entry is a rate and its p99 in ms, or a share as above.

| System, nodes | Sustained | Failed |
|---|---|---|
| Nuhaven, 50 | 4,000: 345; **5,000**: 1,636 | 5,500: 2,692; 6,000: 3,450; 8,000: 78% |
| Nuhaven, 100 | 2,000: 372; **2,500**: 744 | 2,750: 2,927; 3,000: 5,091; 4,000: 84% |
| iroh-gossip, 50 | **4,000**: 553 | 4,500: 28%; 5,000: 10%; 6,000: 6%; 8,000: 1% |
| iroh-gossip, 100 | 125: 508 | 187, 250, 500, 1,000, 2,000: under 1% |
| gossipsub, 50 | **1,500**: 95 | 1,687: 22%; 1,875: 97%; 2,250: 5%; 3,000: 96% |
| gossipsub, 100 | 750: 92; 937: 461; **1,031**: 512 | 1,125: 1%; 1,500: 94% |

iroh-gossip's 125 is not a capacity: with an active view of 5, some of the 100 nodes miss nearly everything at almost any
rate, probably because the overlay splits. Some of gossipsub's failures look similar; it sustained 2,000 in one run of three above.

The shared disk limits Nuhaven: both sizes stop at 250,000 deliveries/s, about 1.3 GB/s of synced log writes, on a disk that
takes 2.1 GB/s from one `dd`. **With the logs on tmpfs** (`--dir /dev/shm`, where fsync does nothing), 6 s runs sustained
10,000/s at 50 nodes (p99 1,569 ms, 62 µs) and 5,000/s at 100 (1,070 ms, 64 µs). Those runs were too short: at 10 s and
commit 2798163 both rates fail. The same series gave iroh-gossip a larger active view, which reaches all 100 nodes:

| System, nodes | Sustained | Failed |
|---|---|---|
| Nuhaven on tmpfs, 50 | **8,500**: 410 | 10,000: 89% |
| Nuhaven on tmpfs, 100 | **4,250**: 1,137 | 5,000: 47% |
| iroh-gossip, 100, `--active-view-size 7` | 1,750: 454; 2,000: 481 (153 µs); **2,250**: 883 (143 µs) | none tried; 2,250 takes all 32 cores |
| iroh-gossip, 100, `--active-view-size 6` | 2,000: 511 (148 µs) | none tried |

Both overloaded Nuhaven runs reported violations, as undelivered messages must; their kinds were not recorded.

| Highest rate over iroh-gossip's (required 2, goal 3) | 50 nodes | 100 nodes |
|---|---|---|
| One shared disk | 1.25 | 1.1 |
| tmpfs, not durable | 2.1 | 1.9 |
