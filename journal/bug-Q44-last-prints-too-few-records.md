# Q44: `subscribe --last 1 --no-follow` with two nodes printed nothing

**Found by** a tester of the clients (model-labelled), on real processes.

**Symptom.** Under load and without a fault, 128 of 4,278 commands printed nothing and exited with 0. Release 0.5.0 has it too.

**Cause.** The start came from the first healthy node to answer, and the end from the first one listed. If that one was a few messages behind, the start already covered the end.

**Fix.** The end includes the counted records.

**Failed.** Adding the end checkpoint of the counted log left 4 of 1,308 commands empty, because it is read before the count.

**Rejected.** Using only the counted log could omit an update that the client has just published at the first listed node.

**Test.** `last_without_follow_prints_the_counted_records`.

**Cost.** The command waited until its node had delivered the counted records. For a message that never spreads (R18), that wait did not end: [Q45](bug-Q45-last-waits-for-stranded-update.md).
