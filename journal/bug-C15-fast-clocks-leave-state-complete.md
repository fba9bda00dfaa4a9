# C15: a state that fast clocks had emptied counted as complete

**Found by** the reviews of [C1](bug-C1-evicted-entries.md) and [C10](bug-C10-two-fast-clocks-delete-entries.md) (model-labelled). Simulated only.

**Symptom.** A sender filled its share of 64 entries, and filled it again under a fast clock. After the correction, its own node served 80 of 128 live entries as complete. A node that fetched while all clocks were ahead lacked a live entry for good. The other nodes named the overflowing sender until its revocation.

**Cause.** Each rule for an expired entry asked for more clocks, and none remembered what it had dropped.

**Fix.** A table has one time per sender: the latest expiry that it has deleted, refused or not been told of. It is complete only for a clock at or after that time, so no clock has to be right.

- An answer names the sender before that time, and a listing is partial for a requester whose clock is before it.
- The node then repeats the pass of [C14](bug-C14-upgrade-trusts-damaged-table.md), which only adds entries and lowers the time.
- A reply with listings has that time as an appended field. The requester takes the highest, and at most its own clock, which also stands in for release 0.9.0.
- The files store it as the removal of a slot of roster version 0, which 0.9.0 reads as no change. C10 had rejected this design because it saw no way to store the time.

| Other option | Why not |
|---|---|
| Set the stored mark of a partial sender | If every node has it, no listing is complete and it never ends |
| The requester's clock, without the field | A node that has fetched under a fast clock would list nothing as complete for that long |
| The sender counts expiries by its peers' clocks | It would prevent the overflow under one wrong clock. No packet has those clocks, and it was not built: `known_issue_c15_*` |

**Tests.** Both of `state_clocks.rs` fail without the fix. `refused_entry_names_its_sender_until_its_expiry_across_compactions_and_restarts` and `listings_of_release_0_9_0_may_lack_whatever_has_expired_by_the_requester` cover the files and the packet.
`entry_is_deleted_only_at_the_ceiling_and_if_it_has_expired_by_two_clocks` expected no name after the deletion of a live entry, which was the bug.
The two mutations in which one clock deletes at the ceiling now give a named sender and no wrong answer, so that test catches them instead of the oracle.

A tester found that the pass after an upgrade did not record that time, so an upgrade under fast clocks named nobody (`verification_under_a_fast_clock_*`).

**Cost.** Up to 11 bytes per reply, 10 per deletion at the ceiling, and a scan of the senders every 100 ms. After a fetch from liars or from 0.9.0, a step back of the clock names those senders until the next pass.

**What remains.** Release 0.9.0 deletes by the sender's timestamp alone, and does not say so in its listings.
