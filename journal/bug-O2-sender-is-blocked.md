# O2: five sequences blocked a sender for 10 minutes or for good

**Found by** testers of 0.9.0 (model-labelled), on real processes. K49 and K35 were known.

## Causes and fixes

| Symptom | Cause | Fix |
|---|---|---|
| A queued reply and all later updates stayed `queued` for good | A retry or a deletion had put the cited update behind the reply, and each waited for the other | The reply fails with `unknown_link`. Signing either one out of order could pass an update with the same subject |
| A fence took 10 minutes after an outage | Replies named a carrier that their voters later discarded, and a voter was asked only once | A reply with a proposal that the sender lacks is requested again every second |
| A reply to an own pruned update was signed, and failed with its successors | Own links never waited for stability, and a result of that query never expired | An own link of an older roster version waits like any other, unless the outbox carries it. A result counts for 5 s |
| A signed reply to a stranded update (K49), or any update after four of five disks were lost | The sender gave up only after 10 minutes | It gives up once the same dependency has been missing for 20 s after the stall fence, so after about 82 s. For the rest of that roster version, all its links wait for stability, or the next such reply would start over |
| A restarted sender waited 60 s if voters had a gap without an id (K35, M79) | An original needs the id of its `prev` | If no quorum has named that `prev` in the first fence and the original is overdue, the sender fences again and carries it |

A link that was neither stable nor refuted, because members were silent, also had no timeout. K34 had another cause, which the entry on gaps over carriers describes.

## The waits of a sender

Times are on the voting clock, which runs only while a quorum votes.

| Wait | Ends with | Or else |
|---|---|---|
| `Starting` | The recovery of its own slots, and a request or a delay of at most 18 s | No timeout. A search for pruned history ends in a gap |
| `Draining` | Its last slot is stable, the roster changes, or a higher term shows | A fence after 60 s |
| `Preparing`, for replies | A quorum, asked again every second | None is needed while a quorum votes |
| `Preparing`, for what the replies name | The messages arrive, or a newer reply omits them | They are skipped after 10 minutes; see below. The queue [fails after 80 s](bug-O14-waits-beyond-the-outbox-limit.md) |
| `Preparing`, for stragglers or a stable base | Their answer | About 1 s |
| `Accepting` | A quorum holds the updates up to the tip | The stall rules |
| The hold after a roster change | The old slots are stable | About 1 s |
| A damaged original | A member serves it | It fails after 5 s |
| An unknown link | The end of the recovery | It fails then |
| A link to a queued update | That update is signed or fails | The reply fails at once if that update is behind it |
| An old link | It is stable | The reply fails 60 s after its acceptance if an honest member lacks the link, and else after 20 s of queries |
| The sender's own current state | Its fetch | The update fails after 60 s |
| A sent slot | Its delivery | A fence after 3 s if voters may lack an id, and a stall fence after 60 s |
| A dependency that an honest member lacks | It spreads | The unsaved updates fail after 20 more seconds |
| A stall without such a report | Enough votes | No timeout: members that claim to vote and do not would otherwise fail every sender's updates. The limit on incarnations (K46) also ends here |

## What failed

- **A timeout of 60 s for proposals that nobody serves.** Two existing tests, in which pulls fail for 100 s after a disk loss, then delivered a saved update after a newer one. Order ranks above waiting, so this wait keeps its 10 minutes.
- **Counting a member that is asked again as a straggler.** Each such fence took a second longer, and one test missed the 5 s.
- **Giving up saved updates after 82 s** was not built. Their cited sender can still return and carry the link, and a successor that passed them would strand them for good.
  For 10 minutes, the later updates fail with `unknown_link` instead, each within 90 s. That does not apply if the cited sender is revoked, or the missing message is the sender's own.

## Tests

`regressions/sender_waits.rs`, `updates_behind_a_saved_reply_fail_in_time_*` and `restarted_sender_publishes_although_*`. The oracle excused a blocked sender's updates without a limit, and now does so for 90 s.
In half of the fault schedules, clients delete queued updates, retry in reverse order, and cite their own old and unsaved updates.

## Cost

A signed reply fails although its link might have spread between 82 s and 10 minutes later. A reply to an older roster version needs one query if its chain has had none for 5 s.
