# M20: Catch-up takes a round trip per restart of a sender

A tester of the catch-up fixes found it (model-labelled). **It is open**, and no fix was attempted.

A sender restarted before each of 30 short updates while another node was offline. With a round trip of 200 ms, that node needed 6.5 s for them, as with 0.2.0,
and 0.9 s without the restarts. Peers announce only tips, so it learns each earlier chain from the `prev` of the next. An answer that lists the earlier chains would avoid that.

The test is `known_issue_m20_catch_up_takes_a_round_trip_per_restart_of_a_sender`.
