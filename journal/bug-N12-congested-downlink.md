# N12: a node behind a congested downlink reported no lag

**Found by** a tester of the clients (model-labelled).

**Symptom.** With a queue of 10 s on its downlink, a node was 14 to 20 s behind and reported `lag_ms` 0, so its subscribers stayed.

**Cause.** Lag counted only if the node knew of a backlog, and its knowledge was as old as the queue.

**Fix.** The transit delay of the vote frames of the last 4 s counts as lag by itself. It needs enough voters to include an honest one.
The round trip of probes would also work in an idle network, but a few liars in a row could then invent a lag.

**Test.** `queueing_delay_of_the_downlink_is_reported_as_lag`.

**Cost.** A lag can be reported for 4 s after it has ended. After an idle period, the delay shows only when the first frames arrive.

## A queue that precedes the start

**Found by** a tester of the clients (model-labelled), after the first fix.

**Symptom.** A node that restarted behind a full queue of 6 s reported no lag while it was 11 s behind.

**Cause.** `TransitDelays` cannot distinguish a constant delay from a clock offset.

**Fix.** The age of the probe in each voter's last reply counts as lag, if it is 2 s or more for three quarters of the voters and for enough to include an honest one.
That is the timeout beyond which a reply never counted as a path's round trip. Only the reported lag uses it, so the engine's timing is unchanged.

**Test.** `queueing_delay_that_precedes_the_start_is_reported_as_lag`.

**Cost.** A congested uplink counts too. By calculation, the lag can outlast the queue by a quarter of a round of probes, 250 ms per voter. An earlier queue below 2 s stays unreported.
