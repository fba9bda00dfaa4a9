# Q24: `history` failed during a repair

**Found by** a tester of the clients (model-labelled).

**Symptom.** With a damaged record and paused peers, it exited after 6 s with "the node sent nothing".

**Cause.** A stream without `follow` waits up to 30 s and has no heartbeats.

**Fix.** `StreamOptions::without_follow` adds that time to `silence_timeout`. `history`, `replies` and `subscribe --last` use it.

**Test.** `history_waits_longer_than_the_heartbeat_timeout`.

**Cost.** A node that hangs during the response is detected after 36 s.
