# L10: a node that was 2 to 5 s behind a queue reported no lag

**Found** as a cost of [L1](bug-L1-proof-of-being-current.md) (model-labelled), and reproduced with a node whose packets are delayed by 3 s.

**Symptom.** `lag_ms` was 0 and the console said "Ready", although it promises a banner over 2 s.

**Cause.** A queue delays the votes as much as the messages, so no round waits for a known message, and the proof stays below its limit of 5 s.

**Fix.** A proof is late if it is over 2 s old when its round finishes. Once the late proofs in a row span 2 s, clients get the proof's age as the lag. The engine's own decisions, such as holding publishes, keep the earlier rule.

| Other option | Why not |
|---|---|
| The proof's present age | A healthy node reaches 2.5 to 3.3 s between renewals |
| The median round trip | It discards samples of 2 s and more |

**Tests.** `node_reports_a_queue_of_three_seconds_as_lag` fails without the fix. The first version also counted the wait after one late proof, and raised a false alarm in seed 15 of `quiet_network_with_satellites_and_observers_reports_no_lag`.

**Cost.** The lag appears with the first proof 2 s after the first late proof. Behind such a queue, a stream's wait for a lost mark does not time out.
