# C1: saved entries were evicted

**Found by** a tester of the limits (model-labelled), on real processes. A wiped sender that queued 150 new subjects deleted 103 of its 160 entries at every node. After a lowered share, each renewal of an expired subject deleted another entry, and a wiped node served 80 of 1,000 entries as complete.

**Cause.** Receivers evicted the oldest entry when a table grew beyond 125% of the present share, so the result depended on where a node had started. The sender checked its share only at acceptance, against a table that could be empty.

**Fix.** Nothing is evicted.

- The sender checks again when it signs, against its table and its signed updates (`publisher/current_state.rs`). An update that may grow the table waits until the history is known, the store has applied the last own gap (`barrier.rs`) and the own range is fetched. That range goes before all others, and does not wait for the backlog. The wait fails after 60 s of voting.
- Receivers have a ceiling: 125% of the largest share since the last revocation. Beyond it they refuse the update, remove the entry that it replaces, and name the sender.

**Rollback.** Release 0.9.0 deletes state files with an unknown change, and panics at an unknown cause in the outbox. So the mark of a refusal is the existing `last_partial`, and the three new causes are stored as lost links with reserved ids.
Five real nodes went from 0.9.0 to this build, back and forth again, one at a time, with pruned entries, compacted files and failed updates, and each kept every entry.

**Rejected.** A separate mark for an overflow needs a new change in the files, and would never heal at a node whose clock was behind. One barrier for all gaps would let hostile senders' invented gaps starve this node's updates, so its own gaps have another.

**Tests.** `wiped_sender_checks_its_queue_against_its_fetched_entries`, `ceiling_follows_the_largest_share_since_the_last_revocation`, and `sender_above_its_ceiling_is_named_and_loses_no_stored_entry`, which replaces the test of the eviction.

**Cost.** After a disk loss, an urgent update with a subject waits for the own entries, and so does the queue behind it. A member keeps the ceiling of its largest share, so the ceilings can exceed the total.

**Open.** A sender of release 0.9.0 can still pass its ceiling after a disk loss. So can one that fills its share again while its clock is far ahead. Both are named, and no stored entry is deleted at another node.
