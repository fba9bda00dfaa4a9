# R29: nobody reported a fork that rotates the key of its only node

**Found by** a tester of the operator's tools (model-labelled), on real processes.

**Symptom.** Four nodes held one version 2. The fifth started with another version 2, which rotated its own key. It reported `no_quorum` and `key_mismatch`, and no node reported
`roster_fork`. The documented repair worked, and no update was lost.

**Cause.** The two sides have no session. A rejection introduces a key only for a higher version, and carries no digest.

**Fix.** A member keeps the key that a rejection names for its own version, and accepts a roster-only session once that key authenticates an initiation of the peer. It requests the manifest.
If the signatures prove a fork, it sends an advertisement and its own manifest, which the forked node checks in the same way. No packet format changes.

Initiating with the named key, as for a newer version, was rejected by reading. Another federation or member at the peer's address names a key for an equal version too,
and each attempt would reset the `key_mismatch` diagnosis. An initiation's MAC covers the federation and the sender.

**Tests.** `both_sides_report_a_fork_that_rotates_the_key_of_its_only_node`, which also ends the fork, and `key_of_an_equal_version_is_used_only_for_its_own_initiation_and_carries_no_message`.

**Cost.** At most one more key exchange per failed handshake attempt. During such a fork the session is opened every few seconds, so the forked node no longer reports `key_mismatch`. On real processes, all five nodes reported `roster_fork` within 14 s, and at every reading for a minute.

**Replaced.** That session missed forks that add or revoke the node, or rotate a second key. The fix of [R42](bug-R42-forks-without-a-session-are-not-reported.md) covers all of them, and removed it.
