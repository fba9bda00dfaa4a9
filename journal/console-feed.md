# The console's feed

## Problem

The first feed followed a stream from the last 200 records and nested replies to three levels. It dropped 101 of 300 messages after a
restart or a pause without saying so, put a fourth-level reply under the wrong question, and moved the Reply button between aiming
and clicking. A browser cannot hold or render everything at 2,000 messages/s, so the feed must skip, and must show where.

## Options

Only the chosen options were built; the others were rejected by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| Transfer | A stream resumed by cursor: a slow browser falls behind without bound, and six tabs use all connections to the node. | Poll every 250 ms for the newest 500 records after the cursor. A full page leaves an omission row, which loads on request. The same row stands for older history and for trimmed rows. |
| Replies | Nesting: a message cites up to 64 others, indentation runs out on a phone, and an insertion moves every row below it. | A flat list with fixed-height quotes, and a thread view that only appends. |
| Holding still | Never inserting without a click, which makes a wall display useless. Holding on hover only, which a touch screen lacks. | Hold on hover, scroll, keyboard focus or selection. A touch screen starts paused. The banner is below the list. |
| Delayed messages | Sorting by the sender's clock: a liar could pin a message to the top, and a delayed one would land where nobody looks. | Arrival order, with the time of writing and a mark. |
| Retries | A new idempotency key at each edit, which publishes twice after a lost response. | One key until the node confirms it. An edited retry gets `key_reused`, which proves that the first version was published. |

## Measurements

Chromium, four debug nodes on loopback, text payloads in the harness's size mix, half of them replies. The machine had 32 cores and a
load average of 35 to 60, so the figures are noisy. Latency runs from the publish request to the row's insertion. Three alternating runs
each; `content-visibility: auto` is the only difference.

| Load | Figure | All rows laid out | `content-visibility` |
|---|---|---|---|
| 100/s | Main thread busy, % | 36, 35, 37 | 29, 24, 26 |
| 100/s | p99 latency, ms | 514, 587, 548 | 741, 487, 477 |
| 100/s, 360 px, CPU slowed 4 times | p99 latency, ms | 4,168, 1,778, 2,124 | 990, 1,067, 1,049 |
| 1,000/s | Displayed, of 10,000 | 6,099, 7,120, 6,549 | 6,244, 9,925, all |
| 1,000/s | p99 latency, ms | 1,680, 1,444, 1,615 | 3,423, 907, 878 |

At 100/s every message was displayed. The script heap stayed under 10 MB.

Text search runs in the browser, because the node has no text index and does not decode charsets. It scanned 14,000 records in 3.7 to
4.7 s. That is only 7 s of peak traffic, so a search far back needs a sender, type or time filter.

## Exact rules

The [manual](../docs/console.md) has the summary.

A node that catches up gets its messages in another order than they were written in. If most of the 100 latest messages were delayed
or are further down, the page lists them first, by time of writing. A row marks where the order of arrival resumes.

The list holds still while you point at it, scroll it, or press **Pause**. A button and the tab's title count the new messages
meanwhile. On a touch screen it starts paused. It holds 1,000 rows, and has a button wherever it leaves messages out.

If the node loses its disk, an open page keeps its rows and adds only the messages that it has not passed. The node gets its history
back in another order, so to page further back, press **List the messages again** when the list offers it.

Text is decoded by its byte order mark, else the `charset` of its content type, else its XML declaration, else as UTF-8. An unknown charset is read as UTF-8 if that is valid.
**Show the image** opens PNG, JPEG, GIF, WebP, AVIF and SVG
at full size. **Download** uses the sender's file name or else the content type, and never gives it the extension of a program.

**Filters** select by sender, type, time of writing, [subject, priority and area](../docs/attributes.md#filters). Add several senders, types or subjects to see any of them. **Search** finds messages
that contain all the words, ignoring case, accents, quotation marks, the kind of dash and the punctuation around a word. It also reads through
compression, XML and JSON escapes, subjects and file names, and matches whole words of a row's sender, short id and format, such as `png` or `geojson`. Both also apply to new messages.

The browser does the search, and asks before it downloads more than 16 MiB, so add a filter to search far back. Wherever it has stopped, in the
history or in a burst of new messages, a row gives the arrival time that it has reached and a button to continue.

If the node can no longer tell whether it has published an update, the page
says so: search for the update, and press **Publish as a new update** if it is missing. The **Outbox** lists the node's
unsent updates, from all its clients, and your latest three saved ones. An unconfirmed update stays listed until it is saved or you
remove it, even if the node loses it. Your own also survive a reload, unless the page warns that the tab's storage is full.
The page asks before signing out discards a draft or an unconfirmed update, and before you leave it with a draft or an update that the node does not hold.

The content security policy forbids inline script and the conversion of strings to markup, except for two parsers whose documents are never displayed.
