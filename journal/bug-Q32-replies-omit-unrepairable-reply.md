# Q32: `/replies` silently omitted an unrepairable reply

**Found by** a tester of the storage layer (model-labelled), on real processes.

**Cause.** Such a message reads as a gap, and a search for replies dropped every gap.

**Fix.** The gap of a lost message stays if the index has selected that message. The console marks the thread.

**Tests.** `unrepairable_reply_is_a_gap_among_the_replies`, and `marks a thread that lacks a damaged reply`.

**Cost.** While a segment's index is being rebuilt, its lost messages appear in every list of replies.
