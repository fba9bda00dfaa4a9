# A15: the second part of a split lost its alert's priority and box

**Found by** a tester of the clients (model-labelled), on real processes. An urgent alert was pruned, one `Update` ended its west part, and the node restarted. The all-clear for the east part was routine, so an urgent subscriber missed it.

**Cause.** The node kept its latest revisions beyond pruning, but not the alerts that they had replaced.

**Fix.** It keeps those in the same way, within the same limit.

**Test.** `second_part_of_a_split_inherits_the_filters_of_a_pruned_alert_after_a_restart` fails without the fix.

**Cost.** A revised alert counts toward the 8,192 names, so the node remembers about 2,700 revisions of separate alerts instead of 4,000.

## A restart right after the revision

**Found by** a tester of that fix (model-labelled), on real processes. After a restart within 250 ms of the 201, the second part was routine again, and a late `Cancel` of a reused identifier's first use ended the later alert.

**Cause.** Only the index's next pass stored the predecessors. By then the saved successor had replaced the last copy, in the current state.

**Fix.** The engine step that accepts or settles an alert stores them, so they are durable before it is sent. The pass still stores those of alerts that this process did not accept, or that were unsaved then.

**Tests.** The two `restart_right_after_` tests of `revisions.rs` fail without the fix.

**Cost.** The same entries, in an earlier batch. A refused or deleted revision now also stores its predecessors. An alert without `derive` that is accepted before the index is built still depends on the pass.
