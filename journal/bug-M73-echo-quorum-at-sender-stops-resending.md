# M73 (open): a sender that alone counts an echo quorum stops sending its message

**Found by** fault schedule 1704876 at 11664bf, and traced by a developer (model-labelled). Release 0.5.0 reports the same violation. Not run on real processes.

**Symptom.** Four updates of a connected honest sender stayed pending until the run ended, 20 s after the last fault. The sender reported its outbox as stalled.

**Cause.** One honest member was stopped and one lacked CPU while the first update spread. Neither tracked it after its return. The sender counted the required 11 echoes, and the other honest nodes only 10, so too few became ready.
By reading, a hostile member had echoed to the sender alone, and `has_echo_quorum` in `engine/publishing.rs` ends both the resending and the rerouting.
[M38](bug-M38-echo-quorum-at-sender-blocks-it.md) was the same mistake for the copy of a saved update. It was not checked whether a restart of the sender or a roster change ends the stall.

**Not fixed.** No attempt was made. A sender should send a stalled message again until it is decided, whatever it has counted. That changes the traffic under overload, and needs measurements.

**Test.** `known_issue_m73_echo_quorum_at_the_sender_alone_stalls_its_updates` runs the seed, so a change of timing can end its failure.
