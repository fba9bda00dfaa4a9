# Q6: `--accept-gap` skipped messages that a listed node retained

**Found by** a tester of the clients (model-labelled).

**Symptom.** After a failover to a node with short retention, a subscriber printed a gap instead of 20 closures that the next node had.

**Cause.** Every request had `accept_gap=true`, in the Python example too.

**Fix.** A gap is accepted only at the second visit to a node that has answered 410. The Rust client then compares the pruned frontiers of those nodes
and takes the smallest gap. It does not wait for an unreachable node, which might never return.

**Test.** `subscription_accepts_only_the_smallest_gap`.

**Cost.** One round of requests before a gap.

## One lost connection accepted the gap

**Found by** a tester of the clients (model-labelled), after the first fix.

**Symptom.** A subscriber printed 3 of 150 closures after its connection to the retaining node closed once, and 56 if that node was cut off.

**Cause.** Only a heartbeat without lag cleared the set of nodes that had answered 410.

**Fix.** Progress of the checkpoint, a lost stream, 408 and 429 clear it too; in the Python example, a record, 408 and 429. A 503 does not, because a proxy can send it forever.

**Test.** `gap_is_not_accepted_after_one_failure_of_a_node_that_retains_the_messages`.

**Cost.** No gap is accepted while a listed node keeps answering 429 or keeps losing its streams.

## One 503 accepted the gap

**Cause.** Every 503 counted as an unreachable node. The comparison of gaps also passed over a node that refused one request, and took the next larger gap.

**Fix.** A 5xx response with a problem code comes from the node itself, and counts like a 429, in both places and in the Python example. One without a code comes from a proxy.

**Tests.** `gap_is_not_accepted_after_one_503_of_a_node_that_retains_the_messages`, whose mock now sends a code as every node does;
`larger_gap_is_not_accepted_after_one_503_of_the_node_with_the_smallest`; `gap_is_accepted_while_the_proxy_of_another_node_answers_503`.

**Cost.** No gap is accepted while a listed node keeps answering 503.

## A recovering node counted as tried

A tester of that fix (model-labelled) lost 20 of 20 closures that a listed node served as soon as it had recovered. Its open stream did not start the round again, and the search for
a healthy node chose the one that had answered 410. Every heartbeat now starts it again, unless its node is `cut_off`, which counts as unreachable:
`gap_is_not_accepted_while_a_recovering_node_may_get_the_messages`. The cost is that no gap is accepted while a listed node stays `recovering`.
