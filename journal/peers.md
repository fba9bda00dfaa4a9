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
