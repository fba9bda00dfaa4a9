# K45: A client that read 1 kB/s was disconnected

**Found by** the [final check](final-check.md) of release 0.9.0, in one of four runs.

**Cause.** A connection was closed after 120 s in which its send queue had not shrunk. A receiver's kernel reopens its window only after a large part of its buffer is read, so on loopback a slow reader looks stopped for about that long. No error line can pass a closed window, and no fixed timeout fits every rate and buffer.

**Fix.** The timeout applies only while over half of the 256 permits for stalled connections are taken. Those permits, and the eviction at the limit of streams, already bound what such connections hold.

**Cost.** Up to 128 connections that never read can stay open, each with a chunk and 256 KiB of kernel buffer.

**Test.** `long_stall_closes_a_connection_only_if_many_others_are_stalled`.
