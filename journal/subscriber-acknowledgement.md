# When a subscriber's record counts as seen

**Problem.** `nuhaven subscribe --checkpoint FILE | consumer` counted a record once it was written. A consumer that failed after 1 of
20 records lost the other 19.

| Option | Result |
|---|---|
| Queue the records' offsets, and subtract the pipe's unread bytes at each save | Not built. A buffered reader, such as `head` or a Python loop, takes all 20 in one read. |
| Write a record only when the pipe is empty | Chosen. A buffered reader reads only when it has used up its buffer, so it holds one record. |
| Run a command per record | Added as `--exec`. It alone covers a failure between reading and acting, and costs a process per record. |

A pipe has no event for becoming empty. Shrunk to one page, it is writable exactly when it is empty, so `epoll` serves.

The expected cost was two context switches per record. Measured with 100,020 records of 1 KB into `wc -l`, on a machine at a load of 39
on 32 cores: 1.05 and 1.06 s, against 1.16 and 0.72 s before. An idle machine, whose cores must wake up, was not measured.
