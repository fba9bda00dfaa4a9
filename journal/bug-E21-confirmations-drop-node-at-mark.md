# E21: `--confirmations` dropped an honest node for good at an `ancestors` mark

**Found by** a tester's reading (model-labelled). It was reproduced with a proxy that ends a real node's stream with that 410, not with a node that lacks the chain.

**Symptom.** After one 410 about a mark, the node was "not read any more". When another one failed later, no record was confirmed.

**Cause.** That refusal counted as permanent. But the node accepts the checkpoint once it gets the chain, or prunes the doubtful records.

**Fix.** The subscriber warns and reconnects. It still fails if so many nodes have refused since the last confirmed record that fewer than `K` are left.

**Test.** `node_that_has_refused_a_mark_is_read_again` fails without the fix.

**Cost.** One request per second to a node that keeps refusing. A disputed gap waits 10 s for that node, as for one that is down.
