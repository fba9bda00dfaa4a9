# R42 (open): three kinds of roster fork are not reported

**Found by** a tester of the operator's tools (model-labelled), on real processes, while checking the fix of [R29](bug-R29-fork-with-rotation-is-not-reported.md).

**Symptom.** The docs said that nodes on both sides of a fork report `roster_fork`. Three of seven or eight nodes were sampled for 40 to 60 s at 098d206. No update was lost. Release 0.5.0 reports none of these forks.

| The two rosters with version 2 | Who reports the fork |
|---|---|
| One adds a member, and only that member holds it | Nobody. The new member reports `key_mismatch` |
| One rotates the key of its only node, and the other revokes that node | Nobody |
| One rotates the key of its only node, and the other that of a second node | The first node and the others, but not the second |

**Cause, by reading.** A fork is proved by a manifest, which needs a session. The fix of R29 opens one only for a peer that the roster lists as active, and only if that peer's initiation addresses this node's current key.

**Not fixed.** No attempt was built, since it was found too late to test a change of the handshake.

**Tests.** The three `known_issue_r42_*` in `roster_fork.rs` run these cases on real processes. Each waits 30 s for the report, which takes up to 14 s in the case of R29.
