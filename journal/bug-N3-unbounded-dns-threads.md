# N3: a DNS outage aborted the node

**Found by** a tester of the guards (model-labelled).

**Symptom.** With 3,000 members listed by name and a silent name server, a node reached its limit of 1,150 tasks and aborted at the next read of its log.

**Cause.** Every lookup had its own thread, and one unauthenticated datagram per member could start one. Tokio panics if its blocking pool is
empty and cannot start a thread.

**Fix.** Lookups wait in queues with at most 256 threads each: one for names whose last lookup was slow, and one for the rest. With a single
queue, hostile members with slow names would delay every lookup for good. The blocking pool starts a thread with the node and keeps it.
An asynchronous DNS client would need no threads, but would bypass the host's name service configuration.

**Test.** `names_that_time_out_share_a_bounded_number_of_threads`. The kept thread has no test, which would need a task limit and another user.

**Cost.** While more than 256 names are slow for the first time, other lookups wait for their timeouts. Up to four idle threads stay.
