# Rolling upgrades

## Problem

Six of the seven upgrades up to 0.8.0 needed all members at one agreed time. The version was four bits of every datagram and part of the Noise prologue, so two releases could not connect at all.
3,000 agencies cannot agree on a time during a disaster, which is when a fix is most urgent.

Three kinds of change need three mechanisms:

| Change | Who must agree | Mechanism |
|---|---|---|
| A packet that may go unanswered | Nobody | The receiver skips unknown kinds |
| A layout on one link | Two nodes | The handshake |
| What is signed, stored, relayed or counted | Everybody | The roster |

All measurements are from one loaded 32-core host, with debug builds on loopback.

## The handshake

| Option | Result |
|---|---|
| Try the highest version, and fall back after a rejection or timeout | Rejected. Rejections are not authenticated, and anybody on the path can cause a timeout, so both allow a downgrade |
| Keep the 75 bytes, and take one byte of the timestamp | The release does not fit. The responder's version would be covered only by the MAC, which a thief of the initiator's key can compute |
| Send the release in a control packet after the handshake | It allocates the reliable sender, which most of 3,000 sessions never need, and `peers` would lag behind the session |
| **Both Noise messages carry the range and the release** | Chosen. 83 instead of 75 bytes, no further round trip, nothing per data datagram |

The four bits stay 8 for good. As the version, they would have allowed only seven more.

The larger initiation broke a promise of the old format: releases up to 0.8.0 answer only initiations of exactly 75 bytes, so a new node would report an old one as `no_answer`, during the one upgrade for which that diagnosis matters.
From its third attempt, a node therefore also sends 75 bytes that end with the real initiation's MAC. An old node rejects them with its version. This costs 103 bytes per second and unreachable peer.
With the real 0.8.0, both sides report `wire_version`.

Nodes without a common version still complete the handshake, so that the diagnosis is authenticated, and then discard the keys. They retry every 3 s, which is the responder's own rate limit.

## Unknown packets

An undecodable control packet never caused a ban, but it counted as `malformed_packets`, which the manual attributes to misbehaving members. `#[serde(other)]` now maps every later kind to one variant after reading only its number.
It is not charged to the peer's allowance: it costs no work, and a charge would let a new release's extra packets starve its ordinary requests.

The transport was not ready. A frame of an unknown class ended the parsing of its datagram, so the known frames behind it were acknowledged and lost. Such a frame is now skipped.

## The roster

| Option | Result |
|---|---|
| Each node switches when enough of its sample has upgraded | Rejected. Nodes would switch at different times, and hostile members could move that time in both directions |
| One flag per feature | Rejected. Each combination would need tests |
| **One number, `min_wire_version`, that only rises** | Chosen. Every slot names its roster version, so all nodes agree on the rules for each message without a clock |

The number is in the signed manifest, which a node verifies before it fetches any member. An old node can therefore prove the requirement even if it cannot decode the members.

What that node then does:

| Option | Result |
|---|---|
| Exit | Rejected. Its clients would lose their history and their outbox, and a service manager would restart it in a loop |
| Upgraded members refuse its handshakes | Rejected. It could not fetch the proof, nor a version that replaces a mistaken one |
| **Keep the previous roster, and report `cut_off` with `upgrade_required`** | Chosen. To the protocol, it is a member that has not got the roster yet, which I took to be safe |

I expected that last option to need no further code. It passed the test for loss, but a look at the counters showed a loop: the node saw votes for messages of the new roster, pulled them, could not verify them, and pulled again.
It now postpones its pulls. For 10,000 updates of 1 KiB in 24 s, one run each:

| | Pull requests | Received | CPU |
|---|---|---|---|
| Before | 79,231 | 110 MB | 1.6 s |
| After | 0 | 22 MB | 0.9 s |

A model-labelled review then showed that it was not safe either. A node that lacks a roster normally gets it within seconds. This one kept counting votes under its old roster for as long as it ran, while retired keys
could grow beyond a fifth of that roster. It now treats its roster as unconfirmed, like a node that returns from a pause, and so counts no vote or report.

With five of seven members retaining 4 MiB, the node delivered all 10,001 updates after its upgrade, its own pending one included.

The check is in the node, not in `SignedRoster::verify`. There it would have broken every old client that only verifies signatures.

`roster apply` refuses to raise the number until a quorum of the node's sample supports it. Requiring all responsive members would let one hostile member block every upgrade.
The first version took `commit_threshold` for the quorum, which is 309 of 512 where a message needs 357, and so allowed a change that stalls the federation. Its test had ten members, where the two are equal. The same review found it.

## Each member's release

Only a session has it, and at 3,000 members `peers` lists about a fifth of them. A session can also outlive the process that opened it. `peers --all` therefore probes every session or opens one, in the transport alone.
With 3,000 members, of which four ran, the first call took 2.1 s, about 0.4 s of the node's CPU and 11 MB. It has not run with 3,000 live members.

## The test

A switch at run time would have put a test's code into the product, and would not have shown that two builds work together. `build_next_release.py` instead edits a copy of the sources: release 0.10.0, wire versions 8 to 9, and a new
packet kind in answer to every vote and shard packet. The build takes about 7 CPU minutes.

Seven nodes each have a publisher of up to 100 updates per second, and a subscriber. The test upgrades them one at a time, rolls one back with SIGKILL, requires version 9, and upgrades that node again.
In four runs, every subscriber had all 22,950 to 23,360 updates once and in causal order. A replaced node was ready after 0.3 to 0.6 s.

The test first expected `saved` in every response, and failed when a stopping node correctly answered `pending`. It now follows such an update in the outbox.

It shows the mechanism only. The next real release must run it with the binary of 0.9.0 as `NUHAVEN_BINARY`.

## The container

No container engine was available, so the image has never been built. The commands of its second stage ran in a minimal Debian 12 root directory, and the guide's commands ran there under `chroot` as user id 7000.
