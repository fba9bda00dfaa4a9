# E8: Wrong answers of the Python package

**Found by** a tester of release 0.9.0 (model-labelled).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `list_history` of a wiped node returned no match, without a sign | The log is readable in every state, and only the command line checked that state | It waits 10 s for a recovery and then raises, unless `provisional=True`. It logs a warning for a node that is cut off or lags. `history` and `replies` now warn about lag too | `test_history_of_a_wiped_node_is_not_silently_empty` |
| With `roster_file`, `get_message(outbox_id)` accused an honest node | It compared the argument with the message id | It also accepts the outbox id that the signed header yields | `test_message_is_verified_by_its_outbox_id` |
| `examples/publish.py` signed a line with U+2028 as two updates | `str.splitlines` | It splits only at a line feed | `test_examples_continue_after_an_interrupt` |
