# R10: a shrunken roster kept its tag margin

**Found by** a tester of the operator's tools (model-labelled), on real processes.

**Symptom.** After 405 members became 5, each update took 2 to 4 s until the nodes restarted.

**Cause.** A node chose its tag size at its start, and never lowered the margin that short tags require. Five votes less that margin reach no threshold, so every step waited for a stall and a query.

**Fix.** Both follow the current roster. Votes that short tags have bound must not count without their margin, so a change of the size forgets all peers' votes and requests them again.
A delayed request or frame can still carry the former size, so a stream with a frame that does not decode is requested again too. Before, such a frame counted as applied.

**Tests.** `tag_size_and_margin_follow_the_current_roster` and `stream_with_tags_of_another_size_is_requested_again`.

**Cost.** One complete merged frame per voter when the sample size crosses 200.
