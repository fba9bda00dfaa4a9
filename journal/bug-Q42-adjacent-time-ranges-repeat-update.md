# Q42: adjacent time ranges return a retried update twice

**Found by** a review of the fix of [Q37](bug-Q37-time-filter-misses-retried-update.md), which causes it.

**Symptom.** An update has one copy before T and one after. A client that reads `until=T` and then `since=T` gets both as records, although a client is promised each update once. At one node, the later one in the log has `duplicate_of`.

**Cause.** Each request chooses the record among the copies in its own range, and does not know the client's other requests.

**Why that fix stays.** Without it, a client of one range lost the update silently, which is worse. The repeat was already possible across two nodes with opposite orders.

**Test.** `known_issue_q42_adjacent_time_ranges_return_an_update_twice`.

**Closed** by [checkpoints that compare `origin_seq`](checkpoint-marks.md), which replaced the expected-failure test.
