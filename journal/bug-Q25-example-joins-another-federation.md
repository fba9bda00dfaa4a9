# Q25: the Python subscriber failed over to another federation

**Found by** a review of contradictions between the documents (model-labelled).

**Symptom.** With a node of an exercise federation in its list, `examples/subscribe.py` continued there after a failover without an error.

**Cause.** Its checkpoint had no `federation`.

**Fix.** It takes the federation from the node that gives its first record. Other federations then answer 409.

**Test.** `python_subscriber_does_not_fail_over_to_another_federation`.

**Cost.** One status request per connection until the first record.
