# Q17: a hanging node made `--last 0` skip new messages

**Found by** a tester of the clients (model-labelled).

**Symptom.** With the first node paused, 6 of 18 new messages were printed.

**Cause.** Two sequential rounds of requests each waited 10 s for that node before the end of the log was read.

**Fix.** All nodes are read concurrently, and the first healthy answer is the starting point. The end of `--no-follow` keeps the listed order, so that it includes
what the first node has just saved.

**Test.** `starting_point_does_not_wait_for_a_node_that_hangs`.

**Cost.** `--last N` reads up to N headers at every listed node.
