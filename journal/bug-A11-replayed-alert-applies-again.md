# A11: a replayed alert applied again after its `Cancel` was pruned

**Found** with the fix of [A1](bug-A1-revision-hides-live-alert.md), by reading (model-labelled).

**Symptom.** A member published an alert and its `Cancel`. After the log had pruned both and the node had restarted, the same alert was current again. At peak load, the log keeps about half an hour.

**Cause.** A start builds the index of own alerts from the log and the current state, which keeps no cancellations.

**Fix.** The node keeps the summaries of its latest revisions in entries of the log, which retention does not prune, and adds them to the index. The limit is 8,192 revisions and references together. The rules are unchanged, and see what a process that had not restarted would see.

| Other option | Why not |
|---|---|
| Keep a cancellation as an expired entry of the state | The ceiling deletes the earliest expiry first. After a rollback, 0.9.0 would list it to its peers, which would serve it. |
| A tombstone among the idempotency keys | They expire at the same age as the `Cancel`. |
| Refuse an alert that is older than the retained history | It refuses live alerts that were never published. |

**Tests.** `alert_that_is_replayed_after_its_cancellation_is_pruned_stays_ended` was the expected failure. `log_gets_only_the_changes_of_the_newest_revisions` covers the limit.

**Cost.** One entry of about 200 bytes per revision, and about 1 MB in all, by calculation. Release 0.9.0 ignores the entries.

**What remains.** The summaries are lost with the disk (`known_issue_a11`). No member then holds anything about the `Cancel`, and the options above that would keep it elsewhere break a rollback. One with over about 280 references exceeds an entry, and is not kept.
