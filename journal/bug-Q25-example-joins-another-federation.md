# Q25: the Python subscriber failed over to another federation

**Found by** a review of contradictions between the documents (model-labelled).

**Symptom.** With a node of an exercise federation in its list, `examples/subscribe.py` continued there after a failover without an error.

**Cause.** Its checkpoint had no `federation`.

**Fix.** It takes the federation from the first node that answers. Other federations then answer 409. The first version waited for a record, and so
changed federation after a 410, as a tester (model-labelled) showed.

**Test.** `python_subscriber_does_not_fail_over_to_another_federation`, `python_subscriber_stays_in_the_federation_of_a_node_that_has_pruned`.

**Cost.** One status request.
