# N2: empty datagrams blocked the engine thread

**Found by** a tester of the guards (model-labelled).

**Symptom.** While a node received unauthenticated datagrams of 0 bytes faster than it read them, it delivered nothing and `/livez` got no answer.

**Cause.** `Endpoint::receive` returns after a number of datagrams or bytes. It counted the chunks of each buffer, and an empty buffer has none.

**Fix.** An empty buffer counts as one rejected datagram with its headers.

**Test.** `receive_returns_during_a_flood_of_empty_datagrams`.

**Cost.** None.
