# Q36: a filtered page silently omitted records that were pruned during its search

**Found by** a tester of the clients (model-labelled), on real processes without a fault.

**Symptom.** At a node at its size limit, 9 of 1,401 requests with a filter, `after`, `before=end` and `last` got 200 without about 380 matching records after the cursor. The console polls that way.

**Cause.** The backward search ends at the oldest retained entry. The start then moved to the oldest match, so the stream never saw the pruned cursor.

**Fix.** If the cursor is pruned after the search, the start stays there, and the request gets 410. The finder's script then had 0 silent gaps and 13 reported ones in 696 requests.

**Other searches.** Unfiltered pages and forward searches already report a pruned start. `GET /v1/checkpoint?last=N` answered a false 410 if pruning overtook its read,
and now returns the oldest retained position. [Q39](bug-Q39-pruning-overtakes-last.md) covers `subscribe --last`.

**Tests.** `filtered_page_reports_a_cursor_that_is_pruned_during_its_search`, `checkpoint_request_is_not_refused_during_pruning`.

**Cost.** None.
