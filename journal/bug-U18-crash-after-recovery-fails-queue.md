# U18: A crash just after a recovery fails every queued update

A tester of recorded histories found it (model-labelled). **It is open**, and has neither an attempted fix nor a test.

A node with one pending and three queued updates starts after a roster change, and is killed 20 ms after it has signed the pending one again. After the next start, the queued
updates are `failed` with `outcome_unknown`.

By reading, `outbox/baseline` is removed up to 100 ms after that signature, so the next start takes the node's own copy for one of another directory. Messages of incarnations
that this log has opened should not count.
