# Q16: a diagnostic split a record

**Found by** a tester of the clients (model-labelled).

**Symptom.** With `2>&1`, a slow reader and SIGTERM, a diagnostic appeared at byte 4,096 of a JSON line, and the checkpoint passed that record.

**Cause.** The fix of Q3 announced its wait between two pages.

**Fix.** The diagnostic is omitted if standard error is the same pipe or socket.

**Test.** `diagnostic_does_not_split_a_record_in_a_shared_output`.

**Cost.** That wait is silent in a shared output.
