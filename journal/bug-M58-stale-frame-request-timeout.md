# M58: after a slow link recovered, a node asked for no lost frame for 8 s

**Found by** fault schedule 1509897 at 5906165, and traced by a developer (model-labelled). Not shown on real processes.

**Symptom.** A node started on a link of 10 KB/s. Nine seconds after the link had recovered, it delivered a message 5.2 s after the others.

**Cause.** It requested all voters' frames while its median round trip time was 1.8 s, so each request got a timeout of 8.3 s. The answers came within 0.3 s, and the round trip time fell to 0.1 s.
The timeout also paces the next request. Each stream stopped at its first lost frame, until too few were left to decide a message.

**Fix.** The timeout uses the present round trip time if that is lower, as the deadlines of the recovery's hints do. A request for a parent has such a timeout too. It was left, because pulls replace the pushes meanwhile.

**Test.** `frame_request_timeout_follows_a_falling_round_trip_time`. With only this fix and that of R39 applied to 309a6a6, the slowest delivery of the schedule takes 1.4 s.

**Cost.** None measured. No request is later than before.
