# R16: a reply to an own pending update got 422 at a roster change

**Found by** a tester of the roster fixes (model-labelled), on real processes. The fix of [R8](bug-R8-roster-change-blocks-sender.md) made it common.

**Symptom.** A client that cited its previous update got `unknown_link` at 7 to 9 of 10 roster changes.

**Cause.** The node resolved the link, and the engine then signed the cited message again before it checked that link.

**Fix.** After signing again, the engine follows each undelivered own link to its copy. It has no cost.

**Test.** `reply_cites_the_copy_of_an_update_that_is_signed_again_during_the_request`.
