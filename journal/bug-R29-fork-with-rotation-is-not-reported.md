# R29 (open): nobody reports a fork that rotates the key of its only node

**Found by** a tester of the operator's tools (model-labelled), on real processes.

**Symptom.** Four nodes held one version 2. The fifth started with another version 2, which rotated its own key. It reported `no_quorum` and `key_mismatch`, and no node reported
`roster_fork`. The documented repair worked, and no update was lost.

**Cause.** The two sides have no session. A rejection introduces a key only for a higher version, and carries no digest.

**Possible fix**, not built. Accept an introduction of an equal version, and request its manifest. That informs only the majority, since the other side's keys are all listed at the forked node.
Informing it too needs a digest in the rejection, which changes the wire format.

**Test.** `known_issue_r29_fork_that_rotates_the_key_of_its_only_node_is_not_reported`.
