# R42: three kinds of roster fork were not reported

**Found by** a tester of the operator's tools (model-labelled), on real processes, while checking the fix of [R29](bug-R29-fork-with-rotation-is-not-reported.md).

**Symptom.** The docs said that nodes on both sides of a fork report `roster_fork`. Three of seven or eight nodes were sampled for 40 to 60 s at 098d206. No update was lost. Release 0.5.0 reports none of these forks.

| The two rosters with version 2 | Who reports the fork |
|---|---|
| One adds a member, and only that member holds it | Nobody. The new member reports `key_mismatch` |
| One rotates the key of its only node, and the other revokes that node | Nobody |
| One rotates the key of its only node, and the other that of a second node | The first node and the others, but not the second |

**Cause, by reading.** A fork is proved by a manifest, which needs a session. The fix of R29 opens one only for a peer that the roster lists as active, and only if that peer's initiation addresses this node's current key.

**Fix.** The proof is signed by the authorities, so it needs no session. A node whose handshake is rejected sends its manifest in plain datagrams, and a peer for which that proves a fork replies
with its own. This replaces the session of R29.

| Option | Verdict |
|---|---|
| Name the roster's digest in rejections, and report a difference | Rejected. Any member or host on the path could raise the alarm, and the other side learns nothing |
| Extend invitations to equal versions | Rejected. Ready nodes would open sessions for unknown keys. It also misses two branches that give one member id to different members, since that id already has a session |
| Send the hash and signatures alone, in one datagram | Does not work. The authorities sign only the hash, so nothing shows that two hashes have one version |
| Send the manifest in fragments | Chosen |

**Cost.** A node that peers reject sends up to four manifests per second, about 2 KB each at 3,000 members. A node verifies at most four. A hostile member can take that turn, and so delay a report.

**Limit.** A peer checks only a version that it holds. A node without a session whose branch is longer than that of its peers looks like one whose roster has not been applied, and reports `key_mismatch`.

**Tests.** Four tests in `roster_fork.rs` run the three cases and the shared member id on real processes. `fork_notices.rs` tests the datagrams.
