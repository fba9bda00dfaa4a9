# C2: one update from a fast clock deleted its sender's entries

**Found by** a design review (model-labelled), on real processes. With a clock that was 10 h ahead, one update deleted the closures with 1 and 6 h left at all nodes, and a new saved one never appeared.

**Cause.** Each record removed its sender's entries that had expired by the record's timestamp, and was not stored if it had expired by it.

**Fix.** A record removes what has expired by both its timestamp and its `delivered_at`, which is this node's clock and is the same in every replay. For the node's own member both are one clock, so it removes expired entries only until the record fits the ceiling, earliest expiry first.

**Rejected.** Deleting only at the ceiling for every sender. A weather feed with unique subjects would then always hold its whole ceiling, and a wiped node would fetch up to 5 GiB of expired alerts before its first answer.
Taking another sender's timestamp as the second clock for the own entries lets one liar and one wrong clock delete them.

**A regression, found by a tester of the fix.** The sender listed the expired entries that its peers had deleted. With only as many holders as the threshold, that contested the range: 503 for 39 s, and then a named sender.
Its listing now omits what had expired at its last update, unless one listing decides. After a restart it knows only the timestamp of its last entry, so a later cancellation can leave such an entry listed until its next update.

**Tests.** Those of [C10](bug-C10-two-fast-clocks-delete-entries.md), which has replaced this rule.

**Cost.** A node keeps its own member's expired entries up to one ceiling, at most 320 MiB. A receiver whose clock is as far ahead as the sender's at the same time still deletes.
