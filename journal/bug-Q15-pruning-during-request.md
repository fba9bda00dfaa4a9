# Q15: a request without a cursor got 410

**Found by** a tester of the clients (model-labelled).

**Symptom.** At a node at its retention limit, about 50 of 135,000 requests for the replies of a retained message failed with `pruned`.

**Cause.** The oldest cursor at the start of the request was treated as the client's cursor.

**Fix.** Until such a stream has sent a record or has reached the end of the log, its start moves to the oldest retained record.

**Test.** `request_without_a_cursor_is_not_refused_during_pruning`. Its first version failed once under load. It blocked a stream at a damaged record of a
one-member network, but a record that every member lacks becomes a gap, which raced with pruning. Now an offline member holds the only intact copy.
The second version still read the record in 1 of 48 runs. It had damaged only the first copy of the payload in each log, and now damages all of them.

**Cost.** None.
