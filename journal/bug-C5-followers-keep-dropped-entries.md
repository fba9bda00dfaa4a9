# C5: followers kept entries that the state had dropped

**Found by** testers of recorded histories, subscribers and the operator's tools (model-labelled), on real processes.

**Cause.** The client repeated the node's rules. It polled the roster, so it missed a revoked sender's records that arrived later, and an HTTP follower got nothing. No departure was sent for `until`.

**Fix.** The node decides, and the client's order check is gone. Its roster poll was removed too, and restored after a tester had shown that a follower at a node of release 0.9.0 then keeps revoked entries. `state_follower_removes_the_entries_of_a_revoked_sender_at_a_node_of_release_0_9_0` tests that.

- The state has a *generation*, which changes with each change that no record expresses. The cursor of a query carries it, and a stream ends with `state_outdated` when it differs. A position alone cannot do that, because a revocation adds no record.
- A record that the state refuses has `leaves_filter`, and one that a later entry has superseded is omitted.
- A stream searches without the time range, and marks a subject's record outside it. Recording each replacement would fill the ring of 16,384 transitions in 8 s at peak.
- Entries expire by the node's `Date`, and a step of the node's clock starts a generation.

**Rejected.** A new generation for each refused record: one sender at its ceiling would make every follower read the whole state in a loop.

**Reinstated members.** A pending update with a subject was carried by the new key and `saved`, although its `origin_seq` precedes the revocation. It now fails before it is carried.
Admitting it by its carrier's version was rejected, because a node that has delivered the original sees only a repeat.

**E5 and E6.** Python's follower retries a transient error while it fetches a roster. `state --feed` escapes terminal controls in the feed's own syntax.

**Tests.** `follower_is_outdated_by_each_change_that_no_record_expresses`, `follower_learns_of_a_revocation_and_of_an_entry_that_leaves_until`, `update_from_before_a_revocation_fails_at_the_reinstated_member`, `feed_has_no_terminal_controls_and_keeps_its_text`.

**Cost.** Unfiltered followers no longer share their reads with other streams, and read the state again after a restart of the node.
