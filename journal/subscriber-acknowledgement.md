# When a subscriber's record counts as seen

**Problem.** `nuhaven subscribe --checkpoint FILE | consumer` counted a record once it was written. A consumer that failed after 1 of
20 records lost the other 19.

| Option | Result |
|---|---|
| Queue the records' offsets, and subtract the pipe's unread bytes at each save | Not built. A buffered reader, such as `head` or a Python loop, takes all 20 in one read. |
| Write a record only when the pipe is empty | Chosen. A buffered reader reads only when it has used up its buffer, so it holds one record. |
| Run a command per record | Added as `--exec`. It alone covers a failure between reading and acting, and costs a process per record. |

A pipe has no event for becoming empty. Shrunk to one page, it is writable exactly when it is empty, so `epoll` serves.

The cost is a wake-up per record. Replay of 100,000 records of 1 KB into `wc -l`, on a machine at a load of 30 to 40 on 32 cores:

| Variant | Seconds |
|---|---|
| No acknowledgement | 0.5 to 0.8 (three runs) |
| Sleep in `epoll` after each record | 4.0 to 7.1 (five runs, alternating with the next row) |
| Yield for up to 50 µs first (chosen) | 2.1 to 2.7 |

The first two runs of the sleeping variant took 1.05 s and suggested that it was free; later runs did not confirm that. The chosen one
replays 20 times the peak rate. Output to a file, or without a checkpoint, does not wait. It is buffered, which took three runs from
0.56 to 0.78 s to 0.53 to 0.71 s: within the noise at that size, and 91 to 121 ms against 72 to 80 ms at 10,000 records.

## Exact rules

The [manual](../docs/cli.md#subscribe) has the summary.

| Consumer | A record is taken when | If the consumer fails |
|---|---|---|
| `--exec COMMAND` | The command exits with status 0 | `subscribe` exits with status 1, and the next run starts with that record |
| A pipe or a Unix stream socket | The reader has read all of it. It holds one record at a time | `subscribe` exits with status 0, and the next run starts with the first unread record |
| A file | It is synced to disk | `subscribe` removes a partly written record and exits with status 1 |
| A terminal | It is written. A foreground `subscribe` sets `NOFLSH`, so that Ctrl-C discards no output | `subscribe` exits with status 1 |

With `--checkpoint`, output to a file is always appended. A reader can fail between reading a record and acting on it, and some, such as Node.js streams, read ahead.

After a signal, the consumer has 2 s to take its current record. Then:

| Consumer | What `subscribe` does |
|---|---|
| `--exec COMMAND` | It kills every process in the command's session, as on any other exit, and the next run starts with that record |
| A pipe | It takes the unread record back, and the next run starts with it |
| A socket, another user's pipe, or a partly read record | It waits until the reader has read the record or has closed its end. A second signal ends it with status 1, and the next run repeats the record |

`--last` uses the first healthy node that answers, or with `--no-follow` the first one listed. While all are recovering it waits, or fails with `--no-follow`. With `accept_gap`, a subscription continues at the node with the smallest gap once every node has been tried without progress. A lost stream, a heartbeat of a node that is not `cut_off`, or a 429 or 503 of a node itself starts that round again.
