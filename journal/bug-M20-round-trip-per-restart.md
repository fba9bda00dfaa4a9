# M20: Catch-up takes a round trip per restart of a sender

A tester of the catch-up fixes found it (model-labelled). **It is open.**

A sender restarted before each of 30 short updates while another node was offline. With a round trip of 200 ms, that node needed 6.5 s for them, as with 0.2.0,
and 0.9 s without the restarts. Peers announce only tips, so it learns each earlier chain from the `prev` of the next. A roster version opens a chain too.

## What was tried

Peers kept their closed chains in their merged frames, which needs no new packet. In the simulator, a satellite node then fetched 15 chains in 2.5 s instead of 12.3 s.
It was not kept: every start would download all chains of the federation's history from each of up to 128 members, even if it had missed nothing. A limit on those chains would
pass the test and leave the bug in any larger federation.

The fix is a request for a sender's chains after the last one that the node has. That needs a new wire version, and so a simultaneous upgrade of all members, for a delay that loses nothing.

The test is `known_issue_m20_catch_up_takes_a_round_trip_per_restart_of_a_sender`.
