# N4: one token excluded every other client

**Found by** a tester of the clients (model-labelled).

**Symptom.** While a read token sent a request on each of 4,096 connections every 0.3 s, a publish and `/livez` got no response.

**Cause.** Each request exempts its connection from eviction for 500 ms, so none was ever evicted, and the accept loop waited without a limit.

**Fix.** If a new connection finds none to evict, every open one answers its next request with `Connection: close`. Each then either closes or
becomes old enough to be evicted. Closing one connection of the largest token was rejected: it can lose a response, and a graceful close of one at a time
is too slow if that client also fills the listen backlog. The accept loop also no longer waits for a blocked engine thread.

**Test.** `token_that_keeps_every_connection_busy_excludes_no_other_client`.

**Cost.** At the connection limit, all clients reconnect more often.
