# Q31: a filtered `--no-follow` waited 300 s after a failover

**Found by** a tester of the clients (model-labelled), on real processes.

**Symptom.** The second node was one skipped message behind the first, whose log defined the end of the run.

**Cause.** Skipped messages reach a checkpoint only through a report of the frontier, which was renewed every 300 s.

**Fix.** The interval equals the stream's age at the last report, up to 300 s, so the wait is at most about twice the node's lag.

**Test.** `filtered_checkpoint_soon_covers_a_message_that_arrives_after_the_request`.

**Cost.** Up to eight more reports per filtered stream, of about 45 bytes per incarnation each.
