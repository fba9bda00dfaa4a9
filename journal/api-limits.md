# Limits that one client cannot exhaust

## Problem

The API had limits, but whoever reached one first kept it. A read token was enough.

## Options

- Shorter timeouts disconnect slow, honest clients even when nobody needs their share.
- Fixed shares per token waste capacity, and most applications share `read.token`.
- A cap on waiting publishers changes responses at loads that the node can carry.
- Chosen: evict only when a limit is reached, first stalled holders and then the token that holds the most.

## Numbers

One run each, two node processes on loopback; the second column is an unoptimized build.

| Load | Release 0.1.0 | With eviction |
|---|---|---|
| 145 streams with 6.4 MB checkpoints | 1,263 MB | 199 MB; 14 accepted |
| 16 unfinished uploads, then `PUT /v1/roster` | No response in 10 s | 4 ms |
| 2,048 subscribers that never read 64 KiB records, then one more | 353 MB, 429 | 407 MB at the peak, 200 |
| 4,200 waiting publishers, then `/livez` | No response in 10 s | 0.74 s, then 1 ms |

The first version took 646 MB for the subscribers, because hyper asks for a second chunk while part of the first is unsent. Streams now wait until
their socket accepts bytes, and only 256 stalled connections stay open. The peak is still above the release's, and the allocator returned the
freed pages only under later load.

`tracing-appender` was rejected for the log queue: with a full queue its guard prints to standard output, which may be the same blocked pipe.

## Exact rules

The [manual](../docs/api.md#limits) has the summary.

A client cannot keep others out by holding a resource. One body counts as at most 32 MiB of the buffers, and at most 256 connections may have read nothing for 5 s. While over 128 have, each is closed after 120 s.

| Exhausted | What the node does |
|---|---|
| Connections | It closes the one that is unused for longest, those without a token first. If all are in use, each closes after its next response, and waiting publishers get 202 before their timeout. |
| Streams or buffers | It closes a connection that has transferred nothing for 5 s, or else one of the token that holds the most, if that is more than the caller's token would hold. Otherwise it answers 429. |
