# Old copies, a contradicted link, and damaged outbox payloads

The move to [one id](one-id.md) left five expected-failure tests: U71, U7, U72, U70 and N37. The options below were compared on paper unless a test is named, and no cost was measured.

## U71: a pending second copy whose first copy is pruned

**No complete fix exists.** A header of message format 1 does not say that it is a copy. Take two runs in which a sender has signed `b` in a new incarnation, voters have echoed it, and the sender has lost its disk.
In one, the earlier update `a` has the key and content of `b`, and in the other it has not. Every node has pruned `a` and its successors, which leaves only the slot and the id of the last one.
That hash cannot be compared with anything. One run must show `b`, and the other must not. Log formats 3 to 5 remembered a bounded number of pruned keys, but a wiped node has none of them.

| Option | Result |
|---|---|
| Migrate what formats 3 to 5 remember | It restores the receivers' memory of pruned copies, and still misses formats 1 and 2, wiped nodes and whatever exceeded the bound. |
| A carrier names the first copy | It changes the message format, and lets a hostile sender redirect the citations of its update. |
| A gap in place of each doubtful record | Nearly all are genuine, so it loses data. |
| **The sender drops the copy** | Chosen where its saved key proves it, and no later update needs the copy as `prior`. If the copy is decided after all, it is an alias or has the mark. |
| **The receiver marks `possible_duplicate`** | Chosen for the rest. |

The mark is conservative: any pruned or skipped slot in another chain of the sender sets it. A wiped node therefore marks most of the old history that it fetches. Comparing the timestamp with the oldest
retained delivery would remove most false marks, but a wrong clock would then hide a true one.

The import had a related fault, found by reading: of two pending copies it kept the first, because the second, which it dropped, named it as `prev`.

## U7: a failover to a node with only the other copy

A checkpoint has slots and no content, so a node cannot compare a copy that it lacks. By totality it will get that copy, so the stream now waits for it, as it does for a marked chain, and compares then.
If the copy does not come, or a later gap covers it, the answer is 410. A record that follows such a gap has the mark of U71 instead. Refusing those too would make every wiped node refuse every checkpoint in old history.

Which copy a reply cites cannot be fixed: clients that got the two copies in opposite orders send equal checkpoints, and need opposite answers. [Two designs](bug-U7-update-identity.md#open) failed on that. Each has got the other id as an alias line.

## U72: a link whose index is stable under another id

A stability report covered a prefix of a chain, so the link looked stable and never lost. A query may now name an id. The responder looks it up in the background, and omits the report until it has the result.

Only a stalled sender names ids. With an id in every query, no answer would cover another link, and after a roster change a hub would wait one round trip per reply. The price is that such a reply is signed,
and fails after 10 minutes instead of 60 s.

## U70: a damaged pending update and a new key

A new key ignores the proposals of the old one, which may be stolen, so the fence restored nothing. But the header survives in the outbox, and its id proves that this directory has signed the update. A carrier now waits for
up to 5 s of voting time while the sender pulls that id from random sample members, two per round trip. A payload that few of a large sample hold can be missed, and the update then fails as before.

**Wrong guess:** the ordinary path would store the response. The broadcast still listed its own damaged copy as stored, and dropped every response as a duplicate. The payload now goes to the outbox, after a check of its hash.

## N37: a queued update had one copy for 2 to 15 s

| Option | Result |
|---|---|
| Two copies of every payload at once | It would delete both delays. But each own payload is written three times instead of twice, and each sync pads to a sector, about 2 KiB for an update of 200 bytes. |
| Copy at a shutdown | It misses a crash. |
| **Two copies at once if no peer is about to get one** | Chosen: the update is queued, or the node is disconnected. The copies end the batch, so they share one padding. |

A signed update that waits behind a full send window of a connected node keeps the delays, as in release 0.6.0.

## Exact rules

The [manual](../docs/api.md#aliases) has the summary.

A stream sends the copy that its node delivered first as a record, whatever its filter. It omits the second, or with `aliases=true` sends an alias line
in its place. `/v1/messages/{id}` serves both.
Nodes may have the copies in opposite orders. If a node has both, and a checkpoint has only the second, the first is the alias, although later records cite it.

If a checkpoint names an update of those releases that the node lacks, the stream waits for it before that sender's other unseen updates of those releases. It ends with 410 after 20 s in which the node is
`ready` without lag, or if a later gap covers the named update. With `accept_gap=true` it continues instead, and may repeat an update.

A sender may cite either copy. While the alias is retained, a record's `prev` and `links` name the record. With `header=true` they are the signed ids,
and a client that resolves them needs `aliases=true`.

In a record of release 0.1.0 or 0.2.0, `duplicate_of` may name another update with the same key, so streams send such a record unless they can confirm the copy. Within retention, the ids of earlier releases work in `link` and in `{id}` paths: a message id that the node replaced, and an outbox id of release 0.2.0, which names whichever update has its key.

- A record has `possible_duplicate` if the node had pruned or skipped part of another incarnation of its sender. Most such records are no duplicates. Records that an earlier release has stored lack the mark.

A checkpoint does not show which copy its client got as the record. After a failover, a reply can therefore cite a copy that the client got as an alias line.

Receivers read no idempotency keys, with one exception. Releases up to 0.6.0 signed updates again, so an update of message format 1 is an [alias](../docs/api.md#aliases)
if a retained record with its key is in another chain, and has its content and, within 1 s, its timestamp. The log indexes the first use of a key, and the node remembers 1,024 later ones while it runs.
Without a match, it is a `possible_duplicate` if a slot in another chain of its sender is pruned or in a gap. A sender's fence drops the trailing copies of updates that its saved keys show as recorded.
