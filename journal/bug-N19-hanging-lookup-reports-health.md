# N19: a node whose lookup thread hung reported `ready` and no lag

**Found by** a tester of the storage layer (model-labelled), on real processes.

**Symptom.** While reads of one old file hung, a node withheld a reply to a message in that file, and its subscribers had no reason to fail over.

**Cause.** The fix of N1 watched the engine and disk threads, but not the thread that reads for the engine.

**Fix.** The age of the running lookup counts as blocked time of the disk.

**Test.** `blocked_lookup_is_reported_until_it_ends`.

**Cost.** Two uncontended locks per lookup.
