# O12: an invented `prior` was skipped only at the limit of totality

**Found by** `invented_prior_below_a_gap_over_carriers_blocks_no_node`, after longer probe replies had shifted its timing: one node delivered after 5.04 s.

**Cause.** A node waited 5 s from the message's first vote before it skipped the `prior`, while members with a gap over carriers delivered at once. The test had passed by less than a vote interval.

**Fix.** The wait is 2.5 s, unless an honest member has voted for that `prior`.
