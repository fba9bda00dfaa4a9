# A15: the second part of a split lost its alert's priority and box

**Found by** a tester of the clients (model-labelled), on real processes. An urgent alert was pruned, one `Update` ended its west part, and the node restarted. The all-clear for the east part was routine, so an urgent subscriber missed it.

**Cause.** The node kept its latest revisions beyond pruning, but not the alerts that they had replaced.

**Fix.** It keeps those in the same way, within the same limit.

**Test.** `second_part_of_a_split_inherits_the_filters_of_a_pruned_alert_after_a_restart` fails without the fix.

**Cost.** A revised alert counts toward the 8,192 names, so the node remembers about 2,700 revisions of separate alerts instead of 4,000.
