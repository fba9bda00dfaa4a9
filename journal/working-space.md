# The size limit bounds history, and a working space lies beside it

## Problem

`max_size_mib` bounded the whole directory, which also held undelivered messages. Three special cases raised the limit for a few seconds (a recent peak of open bytes, a pin on one large sync, and twice the open messages).
Real processes showed what was left. A node with 16 MiB that caught up on 40 MiB pruned records within a second, before its connected subscriber had read them. Lowering the limit from 20 GiB to 16 MiB kept none of 401 records.

## Rule

One function, `is_over_limit`, prunes when the files exceed the limit, unless the excess is undelivered data, or is within 256 MiB and the oldest segment is unread or has most of the history. Every exception needs a disk with room.

| Question | Options | Choice |
|---|---|---|
| How to keep history after a lowered limit | Fixed segments of 4 MiB: 5,120 at the default, each checkpoint listing all of them, and five syncs every 0.4 s at peak. Punching holes: not portable, and the files keep their apparent size. Copying the suffix of a segment: needs free space and the frontier at the cut. | None was built. The old segment stays whole in the working space, which holds two of them. Segments of earlier releases have 128 MiB, so small new ones would not have sufficed. |
| The same on a full disk | An earlier attempt at keeping the old segment was dropped because it defeated the remedy for a full disk. | `statvfs` decides, and is called only while the limit is exceeded. |
| Which records are unread | Every record younger than a minute: a busy node would always use the whole working space. A lease that each read renews: streams share cached chunks and do not all read. | A guard for each stream, with its position. |

## Wrong guesses

- **Undelivered messages take 4/3 of their size**, since a file with more than 3/4 of them is kept. That ignored the checkpoints. With segments of 4 KiB, no file reached 3/4, so each was copied again and again:
  67,219 syncs and 356 MB for 600 messages of 3 KB. The copy rule and the accounting now use one estimate that includes records and checkpoints.
- **The headroom of a sync belongs to the history.** A backlog then pruned 36% of it, although nothing was delivered. The headroom for undelivered messages now counts as working space.
- **Hold all records for 5 s after a start**, for clients that reconnect. New nodes then pruned late, which broke the set-up of two reproductions. The hold now begins only with an update from before the start.

## Cost

- Pending updates count three times (payload, its second copy, the message): 19.2 MiB of them took a full directory with a limit of 64 MiB to 122 MiB. Release 0.6.0 stayed within the limit by pruning history.
- A node's own payloads are in the log twice, so its own traffic shortens its history twice as much. The engine stores the message one sync after the payload, so sharing their bytes would need the engine to store the signed message instead.
  At first they were there three times, because a quiet log also copied the payloads of saved updates: 6.75 MB for 33 of 64 KiB.

Tests: `crates/nuhaven-store/tests/store/{working_space,blobs}.rs`.

## Exact rules

The [manual](../docs/storage.md#working-space) has the summary.

| Contents | Size | Released |
|---|---|---|
| Undelivered messages and the outbox | Up to twice their size and 240 bytes of records each. A catch-up stores at most 128 MiB of messages. A pending update is stored three times. | At their delivery or removal, or up to a minute later if their file is pruned already. |
| Records that an open stream has not read | What the first row leaves. | When the stream has read them or closes. For 5 s after a start, a catch-up counts as unread, so that clients can reconnect. |
| An old segment that has nearly all of the history after the limit was lowered | What the first row leaves. One segment can need the file before it too. | When later segments fill a quarter of the limit. |

The age limit prunes unread records too. On a disk without room, a sync [waits up to 1 s](bug-O5-two-fault-schedules.md) for the streams, and the records that the [current state lacks](bug-C20-pruning-overtakes-the-state.md) stay.

History is pruned in the order of delivery. After a catch-up that exceeds the size limit, a quiet sender's latest update can therefore go before a busy sender's older ones.

Before a pruned file is deleted, its undelivered messages are copied to the end of the log, a little with each sync. The file stays if they fill over three quarters of it, or if one of them cannot be read.

While it fetches a backlog, a node asks its committee to confirm the fetched part, and delivers it. Undelivered messages lie in a *working space* of 256 MiB beside the size limit.
Once fetched ones take a quarter of it, the node fetches only the next ones to deliver, and it stops receiving pushes once later messages take an eighth.
Of pruned history beyond that quarter it first pulls only the headers, which lead to a confirmed id.
