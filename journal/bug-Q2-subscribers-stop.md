# Q2: subscribers stopped although a node could serve them

**Found by** testers of the clients and of the guards (model-labelled).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A subscriber stayed on a cut-off node beside a healthy one. | Its probe always chose the nearest healthy node, which refused the checkpoint. | A probe skips the nodes that were left since the last heartbeat without lag. | `probe_skips_a_healthy_node_that_has_refused_the_checkpoint` |
| It alternated between two healthy nodes. | Each stream waited 20 s for a message of the checkpoint, and it left after 5 s. | The same. It tries all nodes again only if the current node's own status is unhealthy too. | `wait_for_the_checkpoint_is_not_restarted_once_every_node_was_tried` |
| `--accept-gap` failed when retention overtook the stream. | An error line counted as a refusal. | Only an answer to a new request does. | `error_line_is_not_a_refusal` |
| It hung after the reader enlarged the pipe. | Linux wakes a writer only if the pipe was full. | It shrinks the pipe before each wait, and checks it every 10 ms. | `reader_may_enlarge_the_pipe_and_close_standard_error` |
| It aborted without standard error. | `eprintln!` panics. | Diagnostics ignore write errors. | The same |
| One content type crashed `examples/subscribe.py` on every run. | Python's RFC 2231 parser raises `TypeError`. | A regular expression finds the charset. Characters that the locale lacks are escaped. | `python_subscriber_prints_messages_with_any_content_type_and_characters` |

The Python example also restarted the 20 s wait. It now doubles the lag that it accepts each time that it leaves a ready node.
Keeping that timeout in the node was rejected: it needs state per checkpoint entry, which a client could grow.

**Cost.** A probe also requests the current node's status.
