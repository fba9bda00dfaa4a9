# A test blocked the reads for which pruning waits

**Found** in a run of the API tests on three loaded cores. `checkpoint_request_is_not_refused_during_pruning` then timed out in 2 of 27 runs.

**Cause.** The test blocks all reads of the `replay` threads until the log has pruned. A backtrace showed the writer of the current state in such a read, because a segment had been indexed before the state had passed it. Retention keeps that segment for the state, within the working space, as designed.

**Fix.** The test waits for the state first, and lets later reads pass once the request's read is blocked. That read still spans the pruning, and the assertions are unchanged.

## Also seen: fault schedule 9200408

It fails on 67b73a1f too, with `totality_time` at a joining member. The roster is applied at one node, which is cut off 97 ms later. No other member has it until that node returns, so none accepts the new member.
The oracle spreads a roster in no time, and counts the new member as reachable. That is an error of the checker, and it is unchanged.
