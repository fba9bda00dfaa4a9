# V10: a thread omitted the other replies to a pruned message

**Found by** a tester of the clients (model-labelled), on real processes.

**Symptom.** A closure with two retained replies was pruned. The thread of the first reply showed one message.

**Cause.** The console asked for replies only to messages that it had loaded.

**Fix.** It also asks for the replies to a cited id that gives 404.

**Test.** "lists the replies to a pruned message in their thread", which fails without the fix.

**Cost.** One more request per poll for each such id.
