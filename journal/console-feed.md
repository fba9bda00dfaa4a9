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
