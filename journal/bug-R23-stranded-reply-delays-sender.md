# R23: A stranded reply delays its sender's other updates

A tester of recorded histories found it (model-labelled). **It is open**, and has neither an attempted fix nor a test.

In the case of R20, with the cited sender offline, unrelated updates stayed pending for the 130 s that were watched. By reading, `is_copy_awaited` waits 10 minutes for the
cited message's copy, and new updates queue behind the reply.
