# M73 (open): a sender that alone counts an echo quorum stops sending its message

**Found by** fault schedule 1704876 at 11664bf, and traced by a developer (model-labelled). Release 0.5.0 reports the same violation. Not run on real processes.

**Symptom.** Four updates of a connected honest sender stayed pending until the run ended, 20 s after the last fault. The sender reported its outbox as stalled. With 1,500 s more, they were still pending.

**Cause.** One honest member was stopped and one lacked CPU while the sender signed an update under roster version 2, and again under version 3. The three hostile members sent no votes to honest nodes.
- On their return, both members learned of the two unknown chains from vote frames. A voter's echoes may claim only one unknown chain per sender (`ClaimLimit::Sender` in `votes/claims.rs`, since 7ffc052).
  The obsolete chain took that claim, so the echoes in the current one were dropped. Only dropped commits make a node request a stream again, so neither member fetched the message.
- The other 11 honest members had echoed, and each node samples 15 of the 16 members. Only the sender's sample held all 11, which is the threshold. The other ten counted 10, so only the sender became ready.
- `has_echo_quorum` in `engine/publishing.rs` then ends both the resending and the rerouting. [M38](bug-M38-echo-quorum-at-sender-blocks-it.md) was the same mistake for the copy of a saved update.

A first guess was that a hostile member had echoed to the sender alone. A build that logs samples, votes and claims showed that none had. It was not checked whether a restart or a roster change ends the stall.

**Not fixed.** The seed passes in a build that exempts this sender from the limit on claims. That is no fix, because the limit bounds what hostile senders can make a node store.
A node could request a voter's stream again once it has room for a dropped echo. Or a sender could send a stalled message again until it is decided, whatever it has counted.
Neither was tried. Both change the traffic under attack or overload, and need measurements.

**Test.** `known_issue_m73_echo_quorum_at_the_sender_alone_stalls_its_updates` runs the seed, so a change of timing can end its failure.
