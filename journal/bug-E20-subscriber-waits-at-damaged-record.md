# E20: a subscriber with `--accept-gap` waited for good at a damaged record

**Found by** a tester of the clients (model-labelled), on real processes.

**Symptom.** The first node waited at a damaged record, which the online members had pruned while another member was offline. The second node answered 410. The subscriber got no further update, and the first node's `problems` was empty.

**Cause.** A node that sends heartbeats counted as able to serve the checkpoint, so no gap was accepted. Nothing told the wait for a repair, which has no timeout, from the wait for a checkpoint's updates, which a new stream would restart.
For the same reason, a node that had failed once was never probed again.

**Fix.** The node has the problem `damaged_messages` while reads can wait for a repair. If a healthy node has it and its stream has waited for 30 s, like one without `follow`, it counts as unreachable: the others are probed again, and `accept_gap` takes their smallest gap.

| Other option | Why not |
|---|---|
| Only the heartbeat's lag | A slow consumer reads an old heartbeat after the node has caught up, and would skip records that the node has |
| A gap line for the damaged record with `accept_gap=true` | The gap would be smaller. But every first stream has that parameter, and damage must never be skipped for a client that has not asked for it |

**Tests.** `gap_is_accepted_only_after_a_timeout_at_a_node_that_waits_for_a_damaged_record`, `node_that_has_failed_once_is_tried_again_during_the_wait_for_a_damaged_record` and the end of `damaged_revision_that_waits_for_its_repair_blocks_no_new_alert` fail without the fix. The tester's case passes.

**Cost.** The gap includes records that the damaged node retains. With one listed node, or at a node of release 0.9.0, the subscriber still waits.

**A regression.** A model-labelled tester found that the problem stayed after the node had pruned the damaged record, until the offline member answered. Only unrepairable messages were checked against the retention floor. `start_retries` now removes every pruned one, at one lookup per damaged message and stall check. `damaged_message_is_no_problem_after_it_is_pruned_while_a_member_is_offline` fails without that.
