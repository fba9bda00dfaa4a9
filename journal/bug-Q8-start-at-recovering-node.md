# Q8: `--last` and `--no-follow` trusted a recovering node

**Found by** a tester of the clients (model-labelled).

**Symptom.** With a wiped node listed first, `--last 0` printed 300 old messages, and `--no-follow` printed none and exited with 0.

**Cause.** Both took the end of the log from the first node that answered.

**Fix.** They prefer a healthy node. If all are recovering, `--last` waits, and `--no-follow` prints what the log holds and exits with 1.
`GET /v1/checkpoint` still answers while recovering: it names a position of that log correctly, and a node without peers must stay readable.

**Test.** `end_of_a_recovering_log_is_not_the_present`.

**Cost.** `--last` prints nothing at a node that cannot finish its recovery.

## A failed run saved its starting point

**Found by** a tester of the clients (model-labelled), after the first fix.

**Symptom.** `--last 0 --no-follow` failed at a recovering node, and the retry printed all 20 old messages.

**Cause.** The state was checked after the checkpoint was saved.

**Fix.** `--last` never takes its starting point from a recovering node.

**Test.** `end_of_a_recovering_log_is_not_the_present`.

**Cost.** `--last N --no-follow` prints nothing at a recovering node.
