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

## Exact rules

The [manual](../docs/transport.md) has the summary.

### Rejections

A rejection is not authenticated, so a host on the path can forge `key_mismatch` or `wire_version`. A node sends at most 100 rejections
per second, of 19 bytes each. One for an active member's wrong MAC has 53 bytes, with the node's roster version and public transport key.
If that version is newer and three attempts with the listed key have failed, the member opens a session with the named key. That session carries only
requests for rosters and their responses, which the authorities' signatures authenticate, and it closes 3 s after the last request, or when the listed key initiates a handshake.

A node that is not `ready` names its version in every rejection. A member with a newer one answers with an *invitation* of 37 bytes, with its own version and key,
and its next handshake opens such a session, even if the node does not list it. Any host can send an invitation, so only one is in effect at a time.
A member invites only once the federation [accepts its key](../docs/roster.md#change-the-roster), or if it holds every version and the members of version 1 alone suffice for the
growth of each. A new member therefore cannot spread a version that `apply` has refused for its growth.

### Sessions

| Event | Behavior |
|---|---|
| No response | The same initiation is repeated after 250 ms, 500 ms and then every second, while there is something to send. |
| Both sides open at once | Both handshakes complete, and each side accepts both sessions. |
| Replayed initiation | It gets a response, but a session is used only after its first authenticated datagram. |
| Second process with the same key | The newest session gets the packets. When it stops answering, a handshake finds the other process. |
| Handshake flood | A MAC under a key that only the two members can derive is checked first. Each member then gets 4 key exchanges at once and one per 3 s. Beyond that, the retry of its newest initiation may use 100 per second that all members share. Replays have a separate limit per member, but can delay a handshake by 3 s after the responder restarts. No limit depends on the IP address. |
| Replayed datagram | Rejected by a window of about 2,000 nonces. |
| Peer restart | The restarted node answers a datagram of an unknown session with a handshake. Both directions work two round trips after either side sends. Nothing unauthenticated closes a session. |
| New source address | Adopted from the newest authenticated datagram, and [validated](#address-validation) before any packet goes there. |
| Silent peer | A report request that stays unanswered for 1.5 s and a round trip starts a new handshake, while votes still use the session. Unacknowledged traffic makes such a request every 10 s. |
| Failed address or uplink | If either side has several addresses or a DNS name, that request is made every 1.5 s. The handshake tries each pair of local and remote address, and replies leave from the address that was contacted. Failover takes about 3.3 s. |
| Slow DNS | Each member has up to two lookups at a time. Names whose last lookup took over 1 s share 256 threads and all others another 256, so a slow name can delay others only until that is known, and only if 256 are slow at once. A result is reused for 5 s, and for as long as lookups fail. |

### Address validation

An IP address that the roster lists for a member is trusted. Any other source address gets a challenge every 300 ms, and the member's packets
wait until it answers. That adds one round trip, once per address and process. It also applies to members listed by DNS name, since they control their own records.

The challenge is a report request whose nonce has 24 random bits, and a wrong answer replaces it. A member that spoofs its source therefore needs about 17 million
datagrams, by calculation, to redirect its traffic from one node. Until then, the third party gets only the reports that the member requests, a few challenges per second and one handshake per second.

### Queues

| Queue | Weight | Limit per peer | Repaired, and subject to the window |
|---|---|---|---|
| `Vote` | 32 | 256 KiB | no |
| `Control` of up to 1,150 bytes | 32 | 1 MiB | no |
| Larger `Control` | 2 | 2 MiB | yes |
| `Inject` | 2 | 8 MiB | yes |
| `Shard` | 2 | 8 MiB | yes |
| `Push` | 2 | 8 MiB | yes |
| `Pull` | 1 | 4 MiB | yes |

The engine reads the queue sizes through `SendQueues` and keeps them short. An accepted packet is dropped only in these cases:

- It exceeds its queue's limit or a [memory](../docs/transport.md#memory) limit, or its peer is revoked or has restarted.
- It has waited 3 s and two round trips without any answer from its peer.
- It is a `Push` or `Shard` for a peer that has already been silent for that long. A returning peer pulls what it needs.
- It is a `Pull` that has waited 3 s when the [uplink](../docs/transport.md#uplink-rate) is found to be slow. Its peer has repeated the request by then.
- It is a vote that has waited 1 s, so that later votes supersede it.

### Loss repair

Packets for one peer are packed into datagrams and fragmented as needed. Repaired packets travel in datagrams with sequence numbers, and the
sender keeps each packet until reports have covered it.

- The receiver reports a gap after 1/16 of a round trip, and again 20 ms later. On a path that reorders, it waits 1.25 times the longest such delay of the last 15 to 30 s, at most 250 ms.
- It reports a datagram after 500 ms even without a request.
- The sender requests a report every 100 ms or quarter window, and more often on a congested path. It repeats an unanswered request every 300 ms.
- After 20 ms without new data it sends a probe, which exposes the loss of a burst's last datagram.
- In a steady stream, with bursts 10 to 120 ms apart, the next burst exposes that loss. The probe then waits two more such
  intervals, and the report request six more.
- For 60 s after a loss on any link, a burst of 8 or more datagrams gets one XOR parity datagram per 24. That repairs
  one loss per group without a round trip. There is no parity while the uplink has a backlog, nor for bursts with shards, sessions that congestion limits, or datagrams much larger than 1,500 bytes.

### Packet size

The node uses neither IP fragmentation nor ICMP. A session starts with 1,280 bytes and probes for `network.mtu` once a larger size would save a
datagram. A setting above 1,500 is used from the start. One datagram holds a vote of 56 bytes less than the MTU, or 76 on IPv6.

Each report states the largest datagram that arrived. If a larger one was sent, up to three rounds of padded probes tell loss from a size limit, and the
session falls to the largest size that passes, at least 576 bytes. That takes about five round trips and loses no repaired packet. If a path shrinks while it carries only votes, the
large ones are lost for up to 11 s. Larger sizes are tried again after 2 s, and then at intervals that double up to 64 s.

### Memory

| Buffer | Most per session | Total |
|---|---|---|
| Send queues | see above | 64 MiB with the retransmit buffers |
| Retransmit | 3.6 MiB or 16,384 packets | |
| Reassembly | 4 MiB or 1,024 packets, until the peer has sent no fragment for 9 s | 12 MiB, then two largest packets per session |

Above 64 MiB of send buffers, the oldest data is dropped until 56 MiB remain. A peer within an equal share of that loses nothing; the share is 95 KiB
beside 600 stalled peers. Above its share, a packet stays for about 2 s while the node produces 200 Mbit/s for stalled peers, and for less during a burst.

Reassembly also has a hard limit. Above 16 MiB, the sessions that fill their buffers most slowly lose their partial packets.
