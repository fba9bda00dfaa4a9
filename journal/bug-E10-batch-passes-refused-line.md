# E10: a batch published the lines after a refused one

**Found by** a tester of the core (model-labelled), on real processes. A wiped node answered a batch with `[422, saved]`. The client corrected the first line and sent it again, which reversed two updates of one subject.

**Cause.** A node that recovers, or fetches the state, accepts an update before it can check its links and its share. The batch took that acceptance as final, and went on.

**Fix.** At such a node, the batch waits for the answer to a line with a link or a subject before it submits the next one. Once its timeout has passed, it reports the rest as `queued`.

The first version did not wait while the node could not sign, because it then answers `queued` at once. A tester found that it can become ready before that answer is durable, in 6 of 8 restarts with a backlog. No test of the suite forces that race.

Waiting for every queued line was rejected: a throttled sender's lines are all queued, and its window would then run empty.

**Test.** `no_line_of_a_batch_passes_one_that_is_refused_after_the_fetch` fails without the fix.

**Cost and limits.** Those lines are saved, or synced, one at a time until the node has caught up or the timeout has passed. A line that is reported as `queued` can still fail alone, like any queued update.
