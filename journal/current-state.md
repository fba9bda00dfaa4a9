# The current state

## Problem

"Bridge closed until further notice" was pruned after 33 s of other members' traffic, and "reopened" could not cite it. [The manual](../docs/current-state.md) has the result.
The targets were a query over 100,000 entries in 50 ms, and at most 3% of the message path.

## Where the entries live

Only the last option was built. The others were rejected on estimates.

| Option | Outcome |
|---|---|
| Exempt the records from retention, like open messages | It needs a log format, and puts relocation of up to 4 GiB on the thread that syncs votes. |
| SQLite or `redb` | The index would leave memory. But an update would rewrite several pages, and the store's fault-injecting file system would not cover it. |
| **A reader of the durable log, with its own append-only files and an index in memory** | The write path is unchanged, the log format stays 6, and release 0.7.0 ignores the files. The log is the journal, so the files are synced once per segment. |

Every loss has one remedy. A gap, an overtaken reader, a damaged sector, a deleted file and an upgrade all mark senders as missing up to a `seq`, and the fetch does the rest.

## Measurements

Four nodes ran as processes on 32 shared EPYC cores, with their data on `tmpfs` and 100,000 entries of 1 KiB. The times are the range of the medians of nine selective queries over HTTP, with 15 requests each.

| Index | Query | Memory per entry | Load average |
|---|---|---|---|
| A B-tree of boxed entries | 11 to 39 ms | 220 bytes | 47 |
| The entries and short subjects inside the B-tree | 21 to 37 ms | 480 bytes | 92 |
| **One array per sender, and a B-tree of indexes** | 3.4 to 8.8 ms | 420 bytes | 17 |

The loads differ too much to attribute the whole gain to the array. The last two rows also exclude most entries from `near` by a bounding box.

The state's thread takes 0.3 to 0.5 µs per update without a subject, and 6 to 11 µs per update with one. A profile showed 31% in `memmove`, so blocks now refer to the payloads instead of copying them.
That gained nothing measurable: 6.0 to 10.8 µs before, and 6.5 to 8.7 µs after. Another 30% was the kernel's allocation of file pages. Copying an entry only when its segment is about to be pruned would skip most
replaced ones, and is the next thing to try. No whole node was compared with release 0.7.0.

## The limit

A fixed limit per member either refuses a hub's 100,000 entries, or lets 600 hostile members hold 60 million. Shares of one total, by reserved rate, bound the sum at any size.
The index of hostile entries still raises the [memory bound](../docs/bounds.md#memory) by 142 MB.

Up to release 0.9.0, receivers evicted a sender's oldest entries above its limit, and dropped expired ones by its timestamps. Both deleted honest entries: [C1](bug-C1-evicted-entries.md), [C2](bug-C2-fast-clock-deletes-entries.md).

A revoked member's entries leave, because nobody could cancel them. A new key keeps them.

## The fetch

Comparing digests of a sender's state fails for a hub, whose state differs at every member at every moment. But the entries at or below a recorded `seq` only disappear, so votes per entry converge.
An omission counts only once the requester has the update that may have caused it. Listings have whole ids, which costs 5 KB per entry with a committee of 128.

Release 0.8.0 compared the listings with the engine's deliveries, but the state follows the durable log: in the promise check, a node dropped 6 entries whose replacements were delivered and not yet synced, and answered as complete.
A listing now counts once the durable log has reached its `end`; discarding the result in the store instead was rejected by reading, because a sender that never pauses could make every round fail.

The first design waited for that proof forever. After an upgrade nobody could give it, and a hostile sender's invented `prior` makes a gap at every node, which would block every unfiltered query.
So a node settles for what is left once so many members lack the range that no proof can exist. A timeout instead would give a wrong answer whenever the holders were merely offline.

A link to a fetched entry stays unverified, because `links` promises that the node has delivered the message.

## Before the history

The fetch first ran only at a ready node, so a returning shelter saw the newest order after its whole backlog.

| Option | Verdict |
|---|---|
| Insert the fetched entries into the table, and skip their records later | Evictions depend on the sequence of records, so nodes would disagree about a sender above its limit. The ring of transitions and the listings for peers would be wrong meanwhile |
| Answer without `provisional` once the entries are fetched | The answer must be under 5 s old. Listings have no tombstones, so that needs all of them again every 5 s: 94 rounds at 3,000 members. A follower from its cursor would also replay older revisions over newer ones |
| Pause the history until the state is fetched | An undecidable range would stop the catch-up. Rounds already get their share of the link |
| **A second index that only provisional queries read (kept)** | It cannot change a complete answer. Its messages lie unreferenced in the same files, and the fetch after a gap takes them from there |

Seven processes, 1,001 entries of 1 KiB, a backlog of 82 MB with the order at its end, and a wiped node behind a token bucket of 20 Mbit/s. Three runs of each, in pairs on a loaded machine:

| Seconds from the start | Release 0.8.0 | With the prefetch |
|---|---|---|
| A provisional query has the order | 40.3, 40.4, 39.3 | 1.9, 2.5, 1.1 |
| It has all entries | The same | 5.1, 5.8, 4.1 |
| A query is complete | The same | 41.3, 41.0, 40.0 |

A subject that changes between the choice of a range and its listing is absent until the next cycle. The prefetch has not run with a committee of 128, where listings take 5 KB per entry.

## The cost of a subject

The store's benchmark with `--attributes --current-state --rate 2000` has 2,400 senders and 100,000 subjects. Three runs each of 30,000 updates of 1 KiB, on a disk and a loaded machine:

| Variant | CPU per update |
|---|---|
| Release 0.8.0 | 7.4, 8.9, 9.2 µs |
| **Reserved rates computed once per roster, and attributes decoded once (kept)** | 6.8, 7.5, 7.7 µs |
| Also a prefetch of the next message's cache lines | 6.1, 8.0, 8.2 µs |
| Also no write of the messages, as a bound for every design that avoids the copy | 5.3, 6.1, 6.7 µs |

On a machine that ran only this and test networks, three runs of 50,000 updates with the kept variant took 9.0, 4.8 and 4.5 µs at 1 KiB, and 16.8, 6.8 and 6.4 µs at 4.3 KB. The slow ones were the first on a new virtual machine. An update without a subject takes 0.2 µs.

The guess that the copy is the cost was wrong: without the write, the loaded machine stays above 4 µs. The rest is flat, and looks like cache misses in the index and the messages. Most of the kept gain is a cost per roster version, which a short run overstates.
Copying only before a segment is pruned was rejected for that reason, and because retention by age waits for no reader: a federation that restarts with a lower limit would lose its entries. **The limit of 3% is missed if over about half of the updates have a subject.**

## Reinstated members

Release 0.8.0 removed the entries of the members that the current roster revokes. A node that missed both a revocation and the reinstatement kept the entries of the stolen key. An update is now no entry if any later version revokes its sender.
The files record that version, so a node that leaves the revoking branch of a fork fetches the removed entries again.

## Followers

Released streams promise that every record matches the filter, so departures are sent only after a cursor of `/v1/state`, or with `state=true`. Sending every non-matching update with a subject would defeat the filter.
A set of matching keys per stream cannot be rebuilt for a resumed cursor. One shared ring of the replaced attributes serves any cursor in it, and an older one gets 410.

`state --follow` first exited at a restart or a gap of its node. The client now keeps each entry's record without its payload, reads the state again, and reports the differences. It marks a removal with `leaves_filter`, which released readers already handle; a new kind of line would have been ignored by them.

## Feeds

`feedparser` 6.0.14 took an entry's id for its link until the entry had a link of type `text/html`. GDAL 3.12.4 opened the GeoJSON with `GeoJSON:`, but not through `/vsicurl/`, which `pyogrio` uses for a plain URL and which needs a size and ranges.
Both now open the feeds over HTTP with a password, and GDAL opens the Atom feed too. `python/tests/test_agency_trial.py` repeats that, except for the last.

## Exact rules

The [manual](../docs/current-state.md) has the summary.

A record changes only the entry of its subject. A node refuses it, removes that subject's older entry and marks the sender if the sender would grow beyond its ceiling, or if the record may precede a skipped cancellation: it is `late`, or below a gap over another chain of carriers.
If a record does not fit, it first removes its sender's entries that have expired by both its timestamp and its `delivered_at`, earliest expiry first, until it fits. A listing omits those that have expired by the clocks of the lister and the requester, and by the sender's last entry, unless one listing decides.

A sender is *missing* after a gap, which gives 503, and *partial* after a pass of the fetch without a proof or after the ceiling has refused an entry without an expiry, which names it. A refused `late` record and a gap that only a citation causes set both marks. A partial sender stays partial during later fetches. Chains of message format 1 have no subjects and mark nothing.

Each sender also has the latest expiry of an entry that was deleted, refused or omitted from a listing. Before that time by the reader's clock, answers name it and its listings are partial. A pass that only adds entries lowers it.

The fetch after a gap takes 256 entries per round:

1. It asks the committee to list them, and after 1 s the whole sample. A listing counts if its member is complete in the range, and this node's durable log has all that the member had recorded of that sender.
2. An entry stays if 177 of the sample or 68 of the committee list it, and goes if as many omit it. Entries of a recorded range only disappear, so honest members converge.
3. It pulls the missing messages from up to 8 of those members. A subject that the log has updated since the gap keeps that update.

If more than 335 sample members lack the range too, or after 30 s without a proof (60 s for the own member), an entry is added if 177 or 68 of all listings have it, and none is removed. A node answers one request at a time, in turn, with up to an eighth of its uplink.

A node fetches its own member's range first, and the others once it is ready. It repeats the pass of a partial sender, with pauses that double from 1 s to 10 minutes.

The prefetch starts once the roster is confirmed and the backlog is known: at once with an empty log, and else at a lag of 5 s. For each sender with a backlog, it lists that backlog and then the earlier entries, with the same thresholds.
It repeats after a pause of 5 s, or of four times its duration. A sender's prefetched entries are dropped once the log has passed them, and at a restart.

While an older roster version is missing, a sender that has an entry under an earlier key counts as incomplete.
