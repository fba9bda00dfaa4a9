# U65 (partly fixed): a node that delivered a copy before its original hid a later, equal update

**Found by** a tester of idempotency keys (model-labelled), on real processes. Release 0.5.0 has it too.

**Symptom.** An update was pending at two roster changes 0.3 s apart. Its original and its copy were both delivered, and the sender's next chain continued the original.
After the key had expired at the sender, a client published it again with equal content, and got 201 with a new id. A node with a longer age limit caught up, delivered the copy first,
and made the new update an alias of it. That hid 20 to 41 updates in 3 of 7 runs.

**Cause.** A message that bypasses an equal one is a retry, unless it descends from an alias of that one ([U23](bug-U23-stopped-node-hides-equal-update.md)).
`poll_is_copy` looked for the alias only in the incarnation directly above the first copy. Here it was in a lower one. It also missed an alias two or more incarnations above.

**Fix.** The search covers every incarnation that the message descends from, down to the first one that the first copy descends from too. An alias is delivered after that copy, so none can be lower.

**The same mistake at the sender.** The fix of [U46](bug-U46-copy-of-retry-follows-its-original.md) gave a retry no copy if the new chain descended from its original, but ignored that original's aliases.
The copy then was a second record, and with the wider search it would have been one at more nodes. The sender now checks the aliases too.

| Rejected, on paper | Why |
|---|---|
| One lookup for each roster version | Every retry would search versions in which the sender signed nothing |
| End the search at an older timestamp | An original is older than its retry, and a clock can step back |

**Still open.** The index has one alias of an update for each roster version. If a version has two, and the new update descends only from the second, it is still hidden. That needs three delivered messages of one update.
A fix needs an index key for each incarnation, which changes the log format, or a scan of up to an outbox of slots in each incarnation. Neither was built. It was shown only with injected messages:
`known_issue_u65_equal_update_that_descends_from_an_unindexed_alias_is_hidden`.

**Tests.** The two tests `equal_update_that_descends_from_an_alias_*` failed before the fix. `retry_is_no_record_if_the_new_chain_descends_from_an_alias_of_its_original` failed with the wider search alone.
`copy_and_retry_are_aliases_at_a_node_with_an_alias_below_the_first_copy` passes before and after, and guards against repeats.
The tester's script then showed no hidden or repeated update in 8 runs. In 5 of them the stopped node delivered 2 to 29 copies before their originals. The sender's part was not run on real processes.

**Cost.** A message that bypasses an equal one takes up to three background lookups for each incarnation since the two forked. A sender that replaces a retry of a bypassed update
makes one lookup for each roster version among its ancestors, on the engine thread. Neither was measured. No format changes.
