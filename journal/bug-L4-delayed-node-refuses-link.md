# L4: a node that is 1 to 5 s behind refuses a reply to a saved update

**Found by** a tester of the fix of [L1](bug-L1-proof-of-being-current.md), on real processes (model-labelled). Release 0.9.0 passes.

**Symptom.** Behind a downlink queue of 3 s, five of five replies got 422 `unknown_link` after 1 s, although `timeout_ms` was 30,000 and their links were saved.

**Cause.** A request for an unknown link was held only while the node reported a lag. Since that fix, the lag is zero until the proof is 5 s old.

**Fix.** The request is held until the proof is later than its arrival.

**Cost.** A mistyped link is refused after 1 to 3 s in an idle network, instead of 1 s.

**Test.** `unknown_link_is_refused_only_after_a_proof_that_follows_the_request`.
