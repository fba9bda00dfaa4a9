# Q47: a restart during the search for a gap made a subscriber accept all of it

**Found by** a tester of the clients (model-labelled), on real processes. Release 0.5.0 accepts every recorded gap ([Q38](bug-Q38-subscriber-takes-recorded-gap.md)).

**Symptom.** Node B had recorded gaps of two senders, and node C had pruned their start. If B restarted after the subscriber had left it, 112 of C's 223 records arrived, with exit status 0. The Python example did the same.

**Cause.** B could not confirm that it had recorded C's pruned range, so C's refusal excluded C from the next search, and B's gap was accepted whole.

**Fix.** The exclusions are cleared if the node that was left is unreachable or unhealthy during that search, or its next connection fails. Both subscribers get all 223 records on real processes.

**Tests.** `gap_source_is_asked_again_if_the_first_node_fails_during_the_search`, `python_example_asks_a_gap_source_again_if_the_first_node_is_unhealthy_during_the_search`.

**Cost.** In this situation a subscriber alternates between the two nodes without progress for as long as B answers but is not healthy, also with `accept_gap`. Listing only C with `accept_gap` avoids the wait.
