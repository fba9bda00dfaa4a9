# R14 (open): a message that was lost under a newer roster is not marked late

**Found by** reading, while the refusal of forks was limited to one roster version. That change causes it. It is shown only in the simulator.

**Symptom.** A sender signs M under a roster version that no quorum has yet, and loses its disk and that roster before M is confirmed. It recovers under the older version and saves S.
If a holder spreads M after the change and before the sender publishes again, M is delivered after S without the mark `late`, because its `seq` is higher.

**Cause.** M skips the delivered chain of S. So does every copy that is signed at a roster change and whose original only some members have delivered. Refusing those blocked senders (R8).

**Considered.** Refuse forks across versions again, and let a sender open the incarnation of its copies a whole random step higher, as it does for deliberate forks. A copy that is then lost with a
disk would pass the refusal within one version, which moves the same fault to a likelier case. It was not built. A blocked sender is the worse bug, so the change stays.

**Test.** `sender_order::known_issue_r14_message_lost_under_a_newer_roster_is_refused_or_marked_late`.
