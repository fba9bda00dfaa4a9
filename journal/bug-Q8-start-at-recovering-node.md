# Q8: `--last` and `--no-follow` trusted a recovering node

**Found by** a tester of the clients (model-labelled).

**Symptom.** With a wiped node listed first, `--last 0` printed 300 old messages, and `--no-follow` printed none and exited with 0.

**Cause.** Both took the end of the log from the first node that answered.

**Fix.** They prefer a healthy node. If all are recovering, `--last` waits, and `--no-follow` prints what the log holds and exits with 1.

**Test.** `end_of_a_recovering_log_is_not_the_present`.

**Cost.** `--last` prints nothing at a node that cannot finish its recovery.

## A failed run saved its starting point

**Found by** a tester of the clients (model-labelled), after the first fix.

**Symptom.** `--last 0 --no-follow` failed at a recovering node, and the retry printed all 20 old messages.

**Cause.** The state was checked after the checkpoint was saved.

**Fix.** `--last` never takes its starting point from a recovering node.

**Test.** `end_of_a_recovering_log_is_not_the_present`.

**Cost.** `--last N --no-follow` prints nothing at a recovering node.

## The HTTP API had the same fault

**Symptom.** A recovering node's `/v1/checkpoint` and `last=0&follow=true` started before messages that other nodes had long delivered.

**Fix.** Both get 503 during a recovery. The console and `--no-follow` need a position in the log as it is, and ask with `provisional=true`. Holding the request
until the recovery ends was rejected: it would silently skip what is published meanwhile.

**Tests.** `checkpoint_of_a_recovering_node_is_refused_or_covers_old_messages` and `last_0_at_a_recovering_node_is_refused_or_omits_old_messages`.

**Cost.** These requests fail for the length of a recovery, after every restart. Four tests that read a position at a node without peers now send `provisional=true`.

A tester of that fix (model-labelled) filled the disk during a recovery. The state then read `cut_off`, and the refusals ended. They now follow the engine's state:
`storage_failure_does_not_make_the_end_of_a_recovering_log_the_present`.
