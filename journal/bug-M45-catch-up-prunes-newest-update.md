# M45 (open): a catch-up beyond the size limit prunes the newest update first

**Found by** a tester of the clients (model-labelled), on real processes.

**Symptom.** Four nodes had full logs of 32 MiB. One lost its disk, and a quiet member published a road closure. Five seconds later the rebuilt node was `ready`
and retained about 390 older maps, but answered 404 for the closure, 422 for a reply to it, and 410 for a checkpoint from before it. Its peers had the closure, and a
client that was connected during the catch-up got it.

**Cause.** A catch-up delivers each sender's chain as fast as it arrives, so a quiet sender's whole chain lies in the first segment. Retention removes a prefix of the log.

**Options.** Only the first was built; see below.

| Option | Why not |
|---|---|
| Deliver a catch-up in the order of the timestamps | The closure would wait for the whole backlog, and 60 s more whenever a busy chain starts with pruned history and one member is offline. That breaks totality within 5 s, which the closure meets today. One hostile sender or holder would delay all chains. |
| The same, but wait only for chains that are advancing | With full logs, the busy chains start with a search and are not advancing, which is the tester's case. |
| Fetch only as much history as fits | It skips messages that members hold, and the next live traffic prunes the closure anyway. |
| Prune by timestamp instead of by position | This is the fix. Retained deliveries would have to be moved to the end of the log while keeping their cursors, and cursors, floors and the 410 rule all assume a pruned prefix. A hostile timestamp would also keep its message longest. |

**The attempt.** A head in the backlog waited while another sender's backlog had an older or unknown head that did not depend on it. The test of M45 then passed, but
`gap_is_recorded_after_the_timeout_and_delays_no_other_sender` failed: unrelated updates were undelivered after 15 s. It was dropped.

No order of delivery can fix it. Let the older history exceed the limit and arrive more than 5 s late, as from a slow or paused holder. Totality then requires the closure first, the history may not be skipped,
and a log that prunes a prefix must drop the closure to take it. Only the last option remains, which changes the log format and the meaning of a cursor.

**Test.** `known_issue_m45_catch_up_prunes_the_newest_update_before_older_ones`.
