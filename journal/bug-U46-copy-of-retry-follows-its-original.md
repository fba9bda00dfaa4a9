# U46: the copy of a retry descends from its original, and is a second record

**Found by** a developer (model-labelled), by reading the fix of [U45](bug-U45-retry-repeats-update.md) after the simulator's fault schedule 1401368 had shown that bug. **Fixed.**

**Symptom.** A sender lost two updates with its disk, and a client retried both. The network delivered the originals, and the first retry as an alias. After a roster change, the second update was a record twice.

**Cause.** The latest delivered chain bypassed the originals, so the sender signed the second retry again. But the new chain continued the originals, which had more updates.
A message with another timestamp that descends from an equal one is a new update ([U23](bug-U23-stopped-node-hides-equal-update.md)). That rule is not in release 0.4.0.

**Fix.** The sender checks the ancestors of the message that it would sign. If they include the original, the retry gets no copy and leads to that original.

**Test.** `retry_is_no_record_if_the_roster_changes_after_an_earlier_retry_is_delivered` failed before the fix. The bug was not run on real processes.

**Cost.** If a retry of a bypassed update is replaced, one more search for the new chain's `prev`, and one read for each incarnation before it. It was not measured. No format changes.
