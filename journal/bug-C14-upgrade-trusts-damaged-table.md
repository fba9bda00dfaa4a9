# C14: an upgraded node kept the state that release 0.9.0 had damaged

**Found by** a tester of the operator's tools (model-labelled), on real processes. Release 0.9.0 could [lose entries without a mark](bug-C4-partial-state-counts-as-complete.md). After the upgrade, the node served that table as complete for good, although its peers had the entries.

**Cause.** The files of both releases have one format, so nothing told them apart.

**Fix.** This release ends each block with the removal of a slot that no entry can have, which 0.9.0 reads as no change. If the last block lacks it, the node lists each sender's entries once, like those of a partial sender, and writes the marker only afterwards.
That pass only adds entries. The peers' files may be damaged too, and their omission would otherwise delete the last copy.

The first version added what a normal fetch would: every entry that `feedback_threshold` peers list. A tester then spread a cancelled entry from one damaged node of four to all. That threshold assumes that an honest table is right, which is just what is in doubt.
An entry now needs half of the listings, and these must come from most of the committee (`verification_adds_only_what_most_members_list`). A strict majority left two damaged nodes of four without their entries, as another tester showed (`verification_adds_what_half_*`).

| Other option | Why not |
|---|---|
| Mark every sender as missing | If all nodes upgrade together, nobody has a complete listing, and every sender stays named |
| Replay the log | It lacks the pruned entries, and takes as long as the history |

**Tests.** `upgraded_node_fetches_the_entries_that_release_0_9_0_has_lost_without_a_mark` fails without the pass. `upgraded_node_keeps_the_entries_that_release_0_9_0_has_lost_at_its_peers` fails if the pass deletes.

**Cost and limits.** Three bytes per block, and once the listings that a wiped node needs. The state counts as complete during the pass. An entry that 0.9.0 has revived stays until its subject changes or expires, and one that fewer than half of the voters have kept is not regained.
