# R8: a roster change blocked a sender with pending updates

**Found by** testers of the core, the operator's tools and client histories (model-labelled), in nine cases on real processes.

**Symptom.** After a revocation, an enrolment or a key rotation, pending updates and all later ones stayed pending for good. The node was `ready` and reported no problem.

**Cause.** Messages of an old roster version could be decided only through a descendant in the new one. That descendant had to pass the send window, the limit of four chains and the
transport's queues behind all its ancestors, none of which could be delivered first. It was not even signed unless a member had been revoked.

**Fix.** A pending message of an old version is never kept. The sender signs its clients' updates again, in order, from its delivered tip, and the copies use the ordinary send window.
`extend_chain` and both exemptions are gone. A node whose oldest update has not advanced for 10 s although a quorum votes reports `outbox_stalled`.

Four things that the design did not state turned out to be necessary:
- A decided original needs a copy too, and so does a saved one from which the new chain does not descend. Otherwise a node can deliver the copy of its successor first.
- A node that catches up delivers originals and copies in any interleaving. The first copies are still in order, but an original after a copy was marked `late`.
  It is now late only if a newer chain starts or ends with an update that has no copy below it. The first attempt read that update by slot, which fails while its delivery is not yet durable; schedule 44 showed it.
  Schedule 84 showed that the check must work for a pruned copy too.
- The `prev` of a copy is no tip once an original is delivered, so its sender may prune it first. Forking at once then repeated updates in schedule 32; the sender now waits for a stall.
- An unreadable original used to be decided by the peers that held it. It is now pulled from them for 3 s before it fails.

**Tests.** `backlog_above_the_send_window_is_delivered_after_dead_members_are_revoked_one_at_a_time`, `backlog_of_50_mb_is_delivered_after_a_key_rotation` and
`originals_that_follow_copies_of_their_ancestors_are_not_late`.

**Cost.** Every update in flight at a change gets a second id, is written and sent again, and takes up to one more broadcast latency. If both copies are decided, one is an alias.
Signing again runs on the engine thread, for up to 128 MiB at once.
