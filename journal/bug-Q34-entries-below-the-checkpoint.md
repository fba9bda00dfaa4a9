# Q34: a filtered stream moved its client's checkpoint backwards

**Found by** a tester of the clients (model-labelled), on real processes.

**Symptom.** A client that stored `last_seen` entries as the API page says resumed at a node that had caught up in another order, and got up to 56 records twice.
The Rust client, the CLI and the console keep the maximum, and were not affected.

**Cause.** The entries before a segment's first record were that segment's frontier, whatever the request's checkpoint held. Reading showed two more ways to send a lower entry:
a renewed report ignored the checkpoint too, and a stream could send records beyond its report's position before that report.

**Fix.** Every report omits what the checkpoint covers. A read stops at the position of an unsent report. A segment's frontier is sent only if the stream has neither sent a record
of that segment nor forgotten a checkpoint entry inside it. Keeping a copy of the client's checkpoint was rejected, since each filtered stream would hold one entry per incarnation for its whole life.

**Test.** `filtered_stream_sends_no_entry_below_the_checkpoint` fails without the fix. The two cases from reading have no test.

**Cost.** None measured.
