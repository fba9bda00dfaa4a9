# U15 (open): a node with a queued update cannot start on a full disk

**Found by** a tester of the fix for U4 (model-labelled), of which it is a regression.

**Symptom.** The start fails with "cannot open the outbox", so the node serves no reads. Lowering `max_size_mib` lets it start.

**Cause.** The start writes `outbox/baseline`, and its error is fatal. It should be a storage failure that is set before the engine runs. No fix was attempted.

**Test.** `known_issue_u15_node_with_a_queued_update_cannot_start_on_a_full_disk`.
