# C10: two fast clocks deleted a live entry

**Found by** fault schedule 8000813 on 67b73a1f. Simulated only.

**Symptom.** Sender 4 was 51 minutes ahead, and node 0 was 29 minutes ahead. Node 0 was wiped and caught up under that clock. Its clock was then set back, and it served a state without one of the sender's live entries as complete.

**Cause.** Each record deleted all of its sender's entries that had expired by both its timestamp and its `delivered_at`. The fix of [C2](bug-C2-fast-clock-deletes-entries.md) had accepted that cost. But clocks fail together, as behind one time server, and then every receiver deletes.

**Fix.** A record deletes expired entries only until it fits its sender's ceiling, earliest expiry first. That was already the rule for the node's own member, so the special case is gone. A partial fetch makes room in the same way.

C2 had rejected this, because a wiped node would fetch a whole ceiling of expired entries. Every listing now omits what has expired by the lister's clock and by the timestamp of the sender's last entry, as the sender's own listing did.
That timestamp is in the table, so a restart does not change it. If one listing decides, it omits nothing.

| Other option | Why not |
|---|---|
| Delete at once, and fetch again when the clock falls below a deleted expiry | If all clocks were ahead, no holder is left. Release 0.9.0 deletes state files with a new kind of change, so the expiry could not be stored. |
| Delete a fixed time after the expiry | A clock can be ahead by any amount. |

**Tests.** `entry_is_deleted_only_at_the_ceiling_and_if_it_has_expired_by_two_clocks` replaces the test of C2, which expected the deletion. `listing_omits_the_entries_that_have_expired_by_three_clocks` and `partial_fetch_replaces_an_expired_entry_at_the_ceiling` cover the rest.
The mutation "a sender's clock deletes entries" changed only the clock of the deletion, which no simulated sender now reaches. It deletes at every record again, and the same test catches it.

**Cost.** A sender of expiring entries with ever new subjects now holds its ceiling at every node: up to 320 MiB of disk, and 420 bytes of memory per entry. Queries and listings scan those entries. Neither was measured.
After a rollback, 0.9.0 removes the expired ones at the sender's next record, before it checks its limit.

[C12](bug-C12-own-listing-omits-live-entry.md) adds the requester's clock, and [C15](bug-C15-fast-clocks-leave-state-complete.md) covers the case that all are ahead.
