# M51: read errors in a segment's checkpoint made pruning forget its updates

**Found by** a tester of the operator's tools (model-labelled), on real processes. It is a regression of the fix of [M42](bug-M42-unreadable-alias-segment-stops-pruning.md).

**Symptom.** A segment with one alias was pruned while its first 8 KiB were unreadable. A retry after its sender's disk loss was then a second record at that node.

**Cause.** Only the checkpoint told the segment's format, and without it `list_copy_records` remembered nothing. The format matters only for aliases.

**Fix.** The format comes from the first intact frame of any block. If there is none, or it is format 1, only the aliases are left out.

**Test.** `unreadable_checkpoint_does_not_make_pruning_forget_the_updates_and_aliases_of_its_segment`.

**Cost.** None.
