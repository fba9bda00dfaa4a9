# Q27: `/replies` omitted the replies to a pruned alias

**Found by** a tester of the clients (model-labelled), on real processes.

**Cause.** It searched for the other copies' ids only while the cited message was retained, although records name the original through the list of pruned aliases.

**Fix.** It always searches for the original, its retained aliases and its pruned ones.

**Test.** `replies_to_both_copies_are_listed_after_the_copies_are_pruned`.

**Cost.** Each request scans the list of pruned aliases.
