# M30: a holder's read error counted toward a gap

**Found by** a tester of the storage layer (model-labelled), on real processes.

**Symptom.** A holder refused a repair during 3 s of read errors. Later the requester reported a gap, although the holder's copy was intact.

**Cause.** A failed read got the same answer as a pruned message, and a refusal never expires.

**Fix.** A holder that retains a message and cannot read it stays silent. One whose bytes are wrong still refuses, or two damaged holders would wait for each other.

**Test.** `holder_that_cannot_read_a_message_does_not_make_it_a_gap`.

**Cost.** The requester waits for a timeout before it asks another member.
