# U68 (partly fixed): of two stranded updates with one key, only one spreads

**Found by** a tester of idempotency keys (model-labelled), on real processes. Release 0.5.0 has it too.

**Symptom.** A sender saved "level 1", and "level 2" with the same key once that had expired. It still retained the first when a roster change revoked the other holders of both.
The remaining members got only "level 1", without a gap, and "level 2" read `saved`. A pending second update was lost in the same way.
A segment outlasts its keys by up to 1/8 of the age limit, and a raised limit extends that.

**Cause.** `replace_orphan` took any pending message of a client with the orphan's key for its copy. That was meant for a crash between two copies, but it also matched the copy of the first update.

**Fix.** `find_pending_copy` applies the receivers' rule: a message with another timestamp is no copy if the orphan descends from that use of the key. The outbox can therefore hold two uses of a key,
and a lookup by key now selects the later one.

**Rejected, on paper.** Comparing only the content would still lose an equal update. Comparing only the timestamps would sign a retry after the copy of its original, which makes it a second record
([U46](bug-U46-copy-of-retry-follows-its-original.md)).

**Still open.** If the sender cannot show that its present key has signed the first update, `bypass_stranded` omits that one, because the saved key names only the second.
`known_issue_u68_*` shows it with a log that lacks the first roster version. A key rotation should have the same effect, which was not run.
No fix was tried: without a record of the earlier use, the sender cannot tell that update from one that was signed with a stolen key.

By reading, a case of U63 also remains. If the second update is pending and has equal content, and the age limit is raised, it counts as saved until the first one's copy is delivered. A restart in that time drops it.
That was not run.

**Tests.** `second_stranded_update_with_one_key_spreads` replaces the earlier test of the known issue. The three tests `stranded_updates_with_one_key_both_spread*` failed before the fix. Each has a saved and a pending second update, with equal and with other content. Two restart the sender or change the roster
while the copies are pending. On 30 real processes with a raised age limit, each of the four cases delivered both updates once, in one run each. No test has a crash between the two copies.

**Cost.** If a pending message has an orphan's key and another timestamp, one search of the orphan's ancestors in memory. It was not measured. No format changes.
