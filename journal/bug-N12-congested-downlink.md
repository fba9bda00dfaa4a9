# N12: a node behind a congested downlink reported no lag

**Found by** a tester of the clients (model-labelled).

**Symptom.** With a queue of 10 s on its downlink, a node was 14 to 20 s behind and reported `lag_ms` 0, so its subscribers stayed.

**Cause.** Lag counted only if the node knew of a backlog, and its knowledge was as old as the queue.

**Fix.** The transit delay of the vote frames of the last 4 s counts as lag by itself. It needs enough voters to include an honest one.
The round trip of probes would also work in an idle network, but a few liars in a row could then invent a lag.

**Test.** `queueing_delay_of_the_downlink_is_reported_as_lag`.

**Cost.** A lag can be reported for 4 s after it has ended. After an idle period, the delay shows only when the first frames arrive.
