# Peer transport

This entry describes wire version 1. [Congestion control](congestion-control.md), [paths](transport-paths.md) and
[packet cost](transport-cost.md) record what version 2 changed.

## Problem

The first design sent votes over Noise-encrypted UDP and payloads over QUIC. That meant two handshakes, an async runtime
on the hot path, and QUIC acknowledgements inside a budget of 7,000 received datagrams/s, of which votes take 4,100. We
built one synchronous UDP transport and compared it with quinn.

All figures are from loopback on a shared 32-core AMD EPYC at load averages of 55 to 135. CPU times of identical runs
varied by up to 1.6 times, so compare only within a table. Latency and throughput use a virtual clock with 2 ms ticks over
the harness's link emulation, and do not depend on load.

## Against quinn

Commit `1298eee` has the experiment (`examples/compare_quinn.rs`). It drives quinn-proto 0.11 directly, with one stream
per message, on our socket and the same AES-GCM library. That favors quinn, since no tokio is involved. One link carries
125 messages/s of the default size mix for 600 s: 80 ms round trip, 0.5% loss, MTU 1,500, three seeds.

| | Ours | Ours, no parity | quinn BBR | quinn Cubic |
|---|---|---|---|---|
| 64 KiB p50, ms | 48 | 48 | 48 to 64 | carries half of the load |
| 64 KiB p90 | 50 | 142 to 144 | 136 to 152 | |
| 64 KiB p99 | 52 to 142 | 146 to 148 | 142 to 262 | |
| 64 KiB p99.9 (about 2,250 messages per run) | 144 to 146 | 254 to 256 | 210 to 398 | |
| Smaller messages p99 | 46 | 124 to 136 | 130 to 162 | |
| Wire bytes per payload byte | 1.105 | 1.06 | 1.09 to 1.23 | 1.06 |
| Reverse datagrams/s | 10 | 11 | 72 to 90 | |

CPU time of both ends without loss, less the idle loop, in three alternating runs:

| | Ours | quinn BBR |
|---|---|---|
| µs per 1 KiB message, sent alone | 9.5, 9.7, 8.6 | 16.0, 17.6, 13.8 |
| µs per MB of 64 KiB messages | 1,120, 1,170, 810 | 2,120, 2,020, 1,440 |

Wrong guess: we expected quinn to cost 6 to 10 times as much per small packet, from earlier measurements. Its protocol
core costs 1.7 times as much. The larger gains are the latency tail and the datagram count.

## Cost against the socket

`examples/transport_cost.rs`, three runs. On loopback the sender also pays for the kernel's receive path.

| µs | Send | Receive | Bare socket, send / receive |
|---|---|---|---|
| 1 KB vote frame, 512 peers | 5.9 to 7.2 | 1.7 to 2.3 | 4.5 to 6.0 / 0.8 to 1.2 |
| MB at MTU 1,500 | 470 to 510 | 345 to 365 | 100 to 110 / 53 |
| MB at MTU 60,000 | 260 to 285 | 160 to 220 | 103 to 119 / 50 to 59 |

Vote frames are near the socket's cost. Bulk data at MTU 1,500 is five to seven times the unencrypted socket; the profile
shows AES-GCM, its per-call setup and one copy each way at the top. That is 3.7 µs per 4.3 KB message in and out, so we
stopped there.

## Changes, each by itself

| Change | Result | Kept |
|---|---|---|
| XOR parity, 1 per 24 datagrams, after observed loss | See above: one round trip less at p90 and p99.9 for 4.2% more bytes | yes |
| X25519 from aws-lc, static-static result cached | 313 to 479 µs per handshake became 169 to 195 (initiator, alternating runs) | yes |
| Pacing each session at 1.5 windows per round trip | Catch-up from one peer over a 2.5 MB/s satellite link: 0.58 became 2.02 MB/s. No change on `wan` | yes |
| A fold instead of `flatten().min()` for deadlines (1.5% of the profile) | No measurable change | no |

Wrong guess: a window and uplink pacing would suffice. A 512 KiB window that leaves at 25 MB/s overflows the satellite
link's 250 KB queue. The first pacer stored its debt as time. By inspection, that could stall a link for seconds after an
inflated round-trip estimate, so the debt is now in bytes.

Catch-up over 20 s with 1 MiB outstanding per peer, refilled without request delay, at MTU 1,500, in MB/s (and bytes sent
per byte delivered):

| Receiver's link | 1 peer | 8 peers | 16 peers |
|---|---|---|---|
| 200 Mbit/s | 22.3 (1.11) | 22.5 (1.19) | 22.5 (1.26) |
| 1 Gbit/s | 40.0 (1.10) | 112 (1.11) | 112 (1.13) |
| Satellite, 20 Mbit/s | 2.02 (1.16) | 1.61 (1.76) | 1.66 (2.54) |

Many peers overrun a slow receiver: 8 MiB is more than its link carries in the 3 s that a packet may wait. The requester
has to limit its total.

## Alternatives that were not built

- Rate limits per IP address starve honest members behind one address. A MAC key from the static-static secret costs
  nothing extra, since the handshake needs that secret anyway, and makes the limit per member.
- Rejecting initiations with old timestamps would lock out a node whose clock went backwards. They get a second limit.
- A tie-break for simultaneous opens saves one handshake but adds states and up to a round trip.
- Retransmitting under the original nonce saves 4 bytes, but any bug that changed the plaintext would break AES-GCM.

## Assumptions read against the source

| Library | Finding | Consequence |
|---|---|---|
| snow 0.10.3 | `dangerously_get_raw_split` returns the keys that `split` installs, and does not check that the handshake has finished. The AES-GCM nonce is big-endian in the last 8 bytes. | Called only after the second message. `ring` encrypts in place with that nonce layout. |
| snow | The default X25519 accepts low-order keys, and derives the static public key for every handshake. | Replaced by aws-lc, which refuses them. A test checks agreement with the default back end. |
| snow | Messages are at most 65,535 bytes. A failed `read_message` returns an error and restores the state. Keys are not zeroized. | Handshake messages have 48 bytes. Our copies of keys are not zeroized either. |
| quinn-udp 0.6.3 | One `sendmsg` per destination. It enables control messages for TOS, packet info and timestamps, forbids fragmentation, and disables segmentation offload for the whole socket after one `EINVAL` or `EIO`. | Not used. `udp.rs` calls `sendmmsg` and `recvmmsg`, which ties the node to Linux. |

## Rekeying

The first test with traffic across a rekeying lost 64 of 4,000 packets when both sides sent. After a simultaneous handshake each side sends on the
other's second session, and the next handshake closed that one a round trip too early. A peer now keeps three sessions, and none is lost.

## Audit

Model-labelled, by reading the whole crate. Three defects were fixed.

| Defect | Evidence | Fix |
|---|---|---|
| A one-byte fragment at a high offset made the receiver zero 96 KiB | A datagram with 100 of them cost 140 to 158 µs, so 70 Mbit/s from one member took the engine's core | Fragments are appended and ordered once, on completion: 14 to 19 µs (test build, three alternating runs each). Their metadata is now charged too |
| A queue's guarantee was one packet of any size | After 16 stalled peers had filled the `Pull` total, an honest one got 1 of 20 small packets | The guarantee is 96 KiB, so the worst case is unchanged |
| After a restart, every captured initiation was the newest when replayed in ascending order | The member was refused for 3 s per capture. The existing test replayed in descending order | A refused initiation also raises the newest timestamp |

A limit on fragments per datagram was rejected for the first one, since smaller datagrams keep most of the amplification.

No defect was found in the replay window, parity, gap and report arithmetic, or the resolver. No nonce repeats: both ephemeral keys are new for every session, a
repeated initiation gets the stored response without a second cipher, and a retransmission takes a new nonce. Resuming one memory snapshot twice would repeat them.

Left as they are:

- A new source address is not validated, and an unauthenticated datagram can direct one 75-byte initiation per retry to its source.
- Send buffers have no hard total. With 600 stalled peers their limits add up to 176 + 281 MiB of queues and 128 + 56 MiB of retransmit buffers.
- A retransmit record is charged for its fragment but keeps the whole packet. That adds a few packets per stalled session.
- Reports bypass the uplink's pacing. One gap causes up to 8.
