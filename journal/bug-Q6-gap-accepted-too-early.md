# Q6: `--accept-gap` skipped messages that a listed node retained

**Found by** a tester of the clients (model-labelled).

**Symptom.** After a failover to a node with short retention, a subscriber printed a gap instead of 20 closures that the next node had.

**Cause.** Every request had `accept_gap=true`, in the Python example too.

**Fix.** A gap is accepted only at the second visit to a node that has answered 410. The Rust client then compares the pruned frontiers of those nodes
and takes the smallest gap. It does not wait for an unreachable node, which might never return.

**Test.** `subscription_accepts_only_the_smallest_gap`.

**Cost.** One round of requests before a gap.
