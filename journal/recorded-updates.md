# Receivers compare one index per chain

## Problem

A receiver decided from idempotency keys, timestamps, ancestry and its retained log whether a message repeated an update, and whether it was late. That took 587 lines in
`history/{copies,late}.rs` and `broadcast/{gap_order,reported}.rs`, and was still wrong wherever the log lacked a part. With [carriers](one-id.md), the signed message says which update it holds.
This entry has the decisions on the receiving side, and the places where the rules as first written failed.

## A delivery compares no cited id

As first written, a link or `prior` with another id than the log's counted as unrecorded, for echoes and for deliveries. By reasoning, that blocks an archive forever: a hostile sender cites a false id at an
index that a quorum has pruned, the quorum echoes it, and the one member that retains the index never delivers it, nor any honest reply to it.

A delivery therefore waits only for the index, and marks the link as unverified. An echo still compares the id, and is evaluated again when the log records a second id. The update's own id is always compared.

## The first carrier decides no `prev`

The fault schedules found it within minutes of the first run (seed 82). Carriers continue from the last *stable* slot, which may lie in the middle of a chain. A voter keeps only a chain's last id forever,
and refused a `prev` whose id it had pruned, so all 25 nodes stored the carriers and nobody echoed them.

| Option | Result |
|---|---|
| Echo after any pruned `prev` | Unsafe. A decided message decides its `prev`, so a lagging node would deliver a second id in that slot. |
| Wait for the sender's stall timeout | 60 s, after an ordinary roster change. |
| **The first carrier needs its `prev` delivered, and vouches for no id** | Chosen. It only shows that the slot is delivered elsewhere. The id comes from reports, which all its echoers can give. |

## A gap over carriers

The rule "any cited lower `seq` counts as recorded" skipped too much. A sweep of 36 restart times and splits between originals and carriers had one case in which only the first carrier was pruned,
and a reply to the second update arrived before the second carrier. The node recorded a gap over an update that every member served.

A chain holds its carriers in order, so the origin of its next one bounds the gap. Waiting for that carrier's *delivery* would deadlock, since it may cite the reply. Its decided header is enough.

## The lock on an echoed `origin_seq`

| Option | Cost |
|---|---|
| A stored id per echoed original, until the chain's end passes it | A hostile key adds a window per roster version: by calculation 55 MB per version for a fifth of 3,000 members. |
| **The echo vote itself, and one floor per sender for discarded echoes** | Chosen. Below the floor, only a renumbered carrier gets an echo. An honest sender rarely meets it, because a voter never discards its highest echo. |

An original in its own slot needs no check: any other knowledge of its `origin_seq` comes from a later chain, which has raised the promise. The usual path therefore has no new lookup.

Headers are released under memory pressure, so an index maps each stored carrier to its original and `prior`. It takes about 135 bytes per carrier by calculation, and a carrier counts twice in the echo window.

## Dead terms leave the window

Echoed messages of a superseded chain left the window over 30 days, and each chain takes a sixteenth of it. Fences make such chains ordinary. Discarding them once a higher term is *delivered* is not enough,
because a full window keeps that term from being stored. They now go 30 s after the promise has passed them. A first version pinned every carrier of a proposed original, which kept all dead chains; one holder suffices.

## Incarnations

A crash loop reached the burst of 64 incarnations, and the next update waited for 82 s while all nodes were ready. Each chain costs every node about 200 bytes forever, so a limit stays. The burst is now 256, and the originals
after a term's carriers are free. The rate still falls with the square of the count, so a sender that restarts every minute gets fewer than 2,000 in a year.

## Message format 1

A wiped node still fetches copies that older releases signed. It takes a message for a copy if the key, the content and, within 1 s, the timestamp match. A client's retry after a disk loss has another timestamp,
so such a node shows it twice; widening the match would hide a real update that reuses an expired key.

Two guesses were wrong. Comparing only the first use of a key repeated the copy of a second use. And ignoring chains of aliases for the `late` mark was not enough, because the copy can be fetched before its original
and then is the record. Among chains of format 1, the mark now needs an older timestamp too.

## Exact rules

The [manual](../docs/protocol.md#records) has the summary.

A chain of originals is recorded as a prefix, so the log keeps one `end` index per chain, forever. `broadcast/records.rs` decides from it whether an update is recorded:

| The update's index is | It counts as | Its delivery |
|---|---|---|
| At or above `end` | Unrecorded | Raises `end`, and appends a record. It is `late` below a recorded `origin_seq` of its sender. |
| Below `end`, and pruned, in a gap or retained with this id | Recorded | Yields no record. |
| Below `end`, and retained with other ids only | Unrecorded; the key has equivocated | Appends a record. |

An echo waits until the cited id is recorded. A delivery waits only for the cited index, and marks a link with another id as unverified: a quorum that has pruned
the index cannot compare the id, and a false one must not block the members that retain it.

A link or `prior` says nothing about its slot, which may never be decided. If a decided message stalls on one, the node asks its committee for that sender's later chains.

A gap over originals raises `end`. A gap over carriers follows gaps over [the originals that members name](bug-C3-gap-omits-carried-updates.md). Since they may name none, afterwards any cited lower `seq` of that sender counts as recorded,
unless the carriers after that gap may still hold it, and the delivery first records a gap up to it. That `seq` may be invented, so such a link gets an echo only after 177 echoes, unless `prior` covers it.
A node without that gap skips such a `prior` once a decided message has waited 5 s for it.
