# V9: "Load skipped messages" failed for good after pruning

**Found by** a tester of the clients (model-labelled), on real processes.

**Symptom.** The button got 410 once the row below it was pruned, although the skipped messages were retained.

**Cause.** The request's lower bound was that row's cursor.

**Fix.** After a 410 it asks without the lower bound, and the toolbar says that messages may have expired.

**Test.** "loads skipped messages after the row below them is pruned", which fails without the fix.
