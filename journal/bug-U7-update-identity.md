# U7: copies of an update were missed, and different updates were taken for copies

**Found by** testers of the clients and of client histories (model-labelled), on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| A new update was hidden as an alias of one with other links | Three comparisons existed. One ignored links to the sender's own messages, and one only counted links | One digest, over the key, the content and the first copy of each link |
| A second copy was a record if its key had an earlier use | The index has only the first delivery with a key | A later update with that key is also indexed by its digest |
| A retry was delivered again after the size limit pruned its key | Keys lived in the segments' indexes | `*.keys` files keep a node's own keys for the age limit |
| Records cited a pruned alias, and a checkpoint got 410 for one | Nothing remembered pruned aliases | The checkpoint keeps those that a retained record may cite, and the aliases that end each incarnation |
| A copy was a record once its original was pruned | | The log keeps the digests at both ends of an incarnation while it holds undelivered messages of another one |

**Rejected.** Comparing with every delivery of a key is quadratic for a hostile sender that reuses one key. Keys in memory or in the checkpoint would grow with history: 1.7 million
in 30 days at the average peak rate. Keeping every sender's digests would let hostile members bypass the size limit. The first version remembered only pruned copies, not pruned originals;
schedule 36, in which the quorum stops for longer than the retention, showed that both are needed.

## Copies after pruning

The [promise check](bug-T-weakened-checks.md#the-promise-check) then showed 32 repeats, and the simulator more (schedules 900219 and 820823).

**Why a copy is late.** An original that had a few ready votes at a roster change stays undecided. A later revocation lowers the thresholds, and decides it. In the other direction, a copy
waits behind its sender's slow link or outage.

**Causes.** A node kept digests only while it stored the other copy. Even then it kept the first 256 deliveries of *every* later incarnation, and evicted the lowest slots, which are the
true copies. Two further roster changes thus erased them. That fits the 32 repeats, whose record no longer exists; a test shows the eviction. Pruned aliases also expired while a late reply could cite them.

**Fix.** `pruned_updates.rs` ranks each sender's pruned deliveries, aliases included, by their distance from stored messages of another incarnation, and separately by their distance from an end
of their own. It keeps the nearest. Since the fix of R21 discards echoed originals after 30 s, it also records where each incarnation forked and how far its discarded messages went, and keeps that many copies.
An entry has its timestamp plus the age limit, so that it never hides an update that reuses an expired key.

| Rejected, on paper | Why |
|---|---|
| A copy names its original under its signature | See [R18](bug-R18-failover-repeats-stranded-updates.md). A late *original* would still need the pruned copy's id. |
| A flag for copies in a spare bit of the timestamp | It marks only the later of the two, and no message of a released sender has it. |
| Keep digests while votes show undelivered slots | A following node sees no echoes, and a copy may not exist yet. |
| Every sender's digests in the key files | Each delivery near an end needs a disk read, and hostile members fill the share of the node's own keys. |

**Tests.** `copy_that_arrives_after_its_original_is_pruned_is_an_alias`, `pruned_copies.rs` in the harness, and the two tests `copies_of_*_originals_are_remembered_*` in the store.

**Cost.** A part of log format 4. Up to 1/8 of a segment or 8 MiB in each checkpoint, which is stored twice, and about 15 bytes per incarnation. By calculation that is up to 16 MB of memory. The time that the ranking adds to
each pruning was not measured. The larger checkpoints made a flush span two
segments in a retention test, which showed that such a flush copied open messages twice as fast as intended. It now has one budget.

The retry that cited a pruned alias is fixed with [U8](bug-U8-wrong-422-and-lost-ids.md).

## A larger memory

Thirteen of the fault schedules that were traced at a069a57 repeated an update for one reason ([M10](bug-M10-fault-schedules.md)). The remembered deliveries were in every checkpoint, so they had 1/16 of a segment.
That was divided evenly among all senders, whether they needed it or not, and left 0 to 2 each in those schedules. No sender got more than 256, although 16,384 updates can be pending.

**Fix.** They are now in the snapshot, and a checkpoint has only the changes. They get 1/32 of the size limit, which is eight times as much in a real log, up to 8 MiB. One ranking serves all senders:
each gets its nearest delivery, then its second nearest, and so on. With only this applied to a069a57, none of those schedules has a violation.

| Rejected, on paper | Why |
|---|---|
| The same budget in every checkpoint | Checkpoints would be half of a small log |
| Files like the key files, with no bound from memory | It would remove the limit at 3,000 senders, and is the one left to try. But a file takes at least 16 KiB, so a log of 1 MiB would gain nothing |
| A timestamp below that of a pruned delivery marks a copy | A clock step would hide new updates, and `duplicate_of` needs the id |

**Tests.** `copies_of_the_end_of_a_pruned_incarnation_are_aliases` now has the 300 copies of the expected-failure test, which runs at a size limit of 1 MiB instead.
`small_log_remembers_more_updates_than_fit_its_checkpoints`, and `pruned_updates.rs` in the store, which includes a power loss at every third write.

**Cost.** Log format 5. By calculation, up to 3/16 of a size limit under 256 MiB, and about 25 MB of memory. A pruning reads the header of each delivery that it remembers, and ranks up to 96,000. Neither was measured.

## Open

Each has an expected-failure test.
- A node remembers a bounded number of deliveries per sender. If more were signed twice at once, the rest repeat once the first copies are pruned.
- A checkpoint that covers both copies does not show which one its client got, so a node with the opposite order cites the other. A running `Subscription` now remembers its aliases and
  corrects that, in up to 10 MB (`subscription_cites_the_copy_that_it_has_returned_after_a_failover`). A new process with a stored checkpoint cannot. Two designs for it were rejected on paper.
  Ids in checkpoints grow with every alias, and released nodes refuse an unknown field. Citing the lower incarnation whenever both are covered is wrong for a client that got the higher one
  and whose checkpoint covers the other through an alias line or a filter, even at its own node.
  A simpler form was built and reverted: a link keeps its signed id if that has a lower slot than the node's first copy. It passed the expected-failure test, and the 17 other tests of aliases and own updates.
  But it ignores the client, so by reading, one that has only ever used that node would get a reply that cites an id which it never got. That needs no failover, and is worse than the bug.

**Tests.** `copies_are_aliases_only_if_their_links_name_the_same_updates`, `retry_after_the_size_limit_has_pruned_its_message_returns_that_message`, `pruned_alias_is_neither_cited_nor_missed`,
`stored_copy_is_an_alias_after_its_original_is_pruned`, and `saved_keys.rs` in the store.

**Cost.** Log format 3. By calculation, a key takes about 210 bytes on disk, and so does each replaced id. Once the size limit has pruned keys, each publish reads 8 KiB of every key file
that has some, on the engine thread; merges keep their number logarithmic per eighth of the age limit. That was not measured. A key can no longer be used for other content after its message is pruned by size.
