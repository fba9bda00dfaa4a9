# M42: an unreadable segment that holds an alias stops all pruning

**Found by** a tester of the storage fixes (model-labelled), on real processes. It is a regression of the fix of M33, and release 0.3.0 does not have it.

**Symptom.** The oldest segment held an alias and became unreadable for good. The node pruned nothing more, and grew to 49 MiB with a limit of 16 MiB.
It still showed after the fix of the [same symptom without an alias](bug-M35-outage-hides-messages.md), also with only two bad sectors.

**Cause.** `list_copy_records` returns the read error of `read_format_version` without asking `check_file_readable` whether it is an outage.

**Fix.** That error passes through the same check.

**Test.** `unreadable_segment_with_an_alias_is_pruned`.

**Cost.** The node forgets the aliases of such a segment, as release 0.3.0 did. It also forgot its updates: [M51](bug-M51-unreadable-checkpoint-repeats-update.md).
