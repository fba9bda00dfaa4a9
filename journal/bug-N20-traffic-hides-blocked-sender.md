# N20: other traffic hid a blocked sender

**Found by** a tester of the node's guards (model-labelled), on real processes.

**Symptom.** A node withheld two updates of one sender and reported no lag, while 40 other updates per second arrived.

**Cause.** The lag compared total counts, and had the age of a single message only while that was being pulled.

**Fix.** The age of any message that others report as delivered counts, whatever it waits for.

**Test.** `stored_message_that_others_have_delivered_counts_as_missing_while_it_waits`.

**Cost.** Subscribers leave a node at which one sender is 5 s behind.
