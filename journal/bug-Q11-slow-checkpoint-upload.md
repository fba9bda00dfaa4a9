# Q11: a subscriber on a slow link never connected

**Found by** a tester of the clients (model-labelled).

**Symptom.** A checkpoint of 3,000 entries needs 8 s at 128 kbit/s, and every attempt ended after 6 s.

**Cause.** The silence timeout covered the whole upload, and likewise the download of a checkpoint.

**Fix.** Client and node allow an upload the time that it takes at 32 kbit/s. Buffers hide its progress from the client, which therefore requests the
node's status meanwhile and leaves a silent node as before. A download fails only after a time without progress.

**Test.** `upload_of_a_checkpoint_may_take_longer_than_the_silence_timeout`.

**Cost.** With a checkpoint above 4 KB, a silent node is left after 7 s instead of 6 s.
