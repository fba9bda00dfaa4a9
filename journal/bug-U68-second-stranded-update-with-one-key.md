# U68 (open): of two stranded updates with one key, only one spreads

**Found by** a tester (model-labelled), on 30 real processes. Release 0.5.0 has it.

**Symptom.** A sender saved "level 1", and after the age limit "level 2" with the same key. A roster change revoked the other holders of both. The remaining members got "level 1" and the next update, without a gap,
while "level 2" read `saved`. The sender must still retain the first update: a segment outlasts its keys by up to 1/8 of the age limit, and a raised limit extends that.

**Cause, by reading.** `bypass_stranded` makes both updates orphans. `replace_orphan` signs a copy of the first, and then takes that copy for the second's, because it assumes that two pending messages
of clients have one key only after an interrupted replacement. It compares neither content nor timestamp. A second update that is still pending should take the same path, which was not run.

If the sender cannot show that its present key has signed the first update, `bypass_stranded` omits that one, because the saved key names only the second. A draft of the test, whose log lacked the first roster version,
thus spread only "level 2". A key rotation should have the same effect, which was not run.

**No fix was tried.** The bug was found too late to run the simulator on one. `replace_orphan` could compare the timestamps, but the outbox would then hold two clients' updates with one key,
and `Outbox::find_by_key` returns the first of them to retries and lookups.

**Test.** `known_issue_u68_*` gets "level 1" and "last" at another member. With two keys, both updates spread.
