# M62: a holder that stops serving is awaited for each part of a full backlog

**Fixed:** such a holder costs two deadlines of 5 s; see [gap-deadline](gap-deadline.md). The test is `holder_that_stops_serving_is_not_awaited_for_each_part_of_a_full_backlog`. The rest of this entry describes release 0.6.0.

**Found by** a developer (model-labelled), from an unconfirmed lead. It is confirmed only in the simulator.

**Symptom.** A node with 8 MiB fetches 30 MB from its only holder, which then answers searches but no pulls. The node needs six gap timeouts to become `ready`, instead of one. No update that a member serves is lost.

**Cause.** A gap ends before the payloads that had no room, since nobody has been asked for them, and a holder that has served gets a new timeout for them. Both rules come from [M36](bug-M36-corrupt-holder-blocks-search.md).

**Why it is open.** No fix was built. One timeout for all parts would turn intact records behind an unreadable part into a gap, which was that bug. Trial pulls in the later parts would only sample them, and a hostile holder could serve just those.

**Test.** `known_issue_m62_holder_that_stops_serving_is_awaited_for_each_part_of_a_full_backlog`.
