# M24: over 4,096 unrepairable records blocked the log

**Found by** a tester of the storage layer (model-labelled), on real processes.

**Symptom.** After 12 MB of a segment were zeroed and no peer retained them, a read returned exactly 4,096 gaps, at 45 per second, and then ended with `damaged` for good.

**Cause.** Unrepairable messages kept their room in the bounded tables of the store and the engine, and their share of each search.

**Fix.** Only messages that still wait for answers count. Unrepairable ones are asked for again in turn while no other damage waits, in case a member restores them, until they are pruned.

**Test.** `any_number_of_unrepairable_messages_become_gaps`.

**Cost.** By calculation, about 250 bytes of memory per unrepairable message.
