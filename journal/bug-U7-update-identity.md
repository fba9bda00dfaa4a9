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

**Open.** Each has an expected-failure test.
- A copy that reaches a node only after it has pruned the first is a record there. That node cannot know which digests to keep. A sender with its disk no longer sends such a copy after a restart.
  The log also remembers at most 256 pruned aliases and 256 digests per sender.
- A retry gets 422 `key_reused` if it cites a pruned message by an id other than that of its first copy. The saved digest has only that first id. A promise check found it too late for a fix.
- A checkpoint that covers both copies does not show which one its client got, so a node with the opposite order cites the other. A running `Subscription` now remembers its aliases and
  corrects that, in up to 10 MB (`subscription_cites_the_copy_that_it_has_returned_after_a_failover`). A new process with a stored checkpoint cannot. Two designs for it were rejected on paper.
  Ids in checkpoints grow with every alias, and released nodes refuse an unknown field. Citing the lower incarnation whenever both are covered is wrong for a client that got the higher one
  and whose checkpoint covers the other through an alias line or a filter, even at its own node.

**Tests.** `copies_are_aliases_only_if_their_links_name_the_same_updates`, `retry_after_the_size_limit_has_pruned_its_message_returns_that_message`, `pruned_alias_is_neither_cited_nor_missed`,
`stored_copy_is_an_alias_after_its_original_is_pruned`, and `saved_keys.rs` in the store.

**Cost.** Log format 3. By calculation, a key takes about 210 bytes on disk, and so does each replaced id. Once the size limit has pruned keys, each publish reads 8 KiB of every key file
that has some, on the engine thread; merges keep their number logarithmic per eighth of the age limit. That was not measured. A key can no longer be used for other content after its message is pruned by size.
