# M27: a damaged record and an offline member blocked a sender at one node

**Found by** a tester of the storage layer (model-labelled), on real processes.

**Symptom.** A sender used an expired key again. A node whose first use of that key was damaged delivered none of its later updates, and stayed `recovering` after a restart.

**Cause.** The check for a second copy waited until every member had refused the damaged message. A large federation always has one offline.

**Fix.** A delivery waits as long as for pruned history, 60 s of asking. Reads of the damaged record still wait for every member.

**Test.** `reused_key_of_a_damaged_message_does_not_wait_forever_for_an_offline_member`.

**Cost.** If the new message is a copy after all, and no member serves the damaged first one for 60 s, it is a record at that node.
