# N1: a blocked node reported `ready` without lag

**Found by** a tester of the clients (model-labelled).

**Symptom.** While every `fdatasync` of a node hung, or its engine thread waited for a read, its heartbeats said `ready` with `lag_ms` 0.
A subscriber with a healthy second node got 0 of 30 closures and printed no warning.

**Cause.** Only the engine thread wrote the health, and readers took its last value without its age. The engine also counted a delivery
as done while the record waited for its sync. `/readyz`, `/v1/status` and `/metrics` waited for the engine thread without a limit.

**Fix.** The engine and disk threads record when they last made progress, and `driver/health.rs` derives the health when it is read.
After 2 s without progress, that time is lag. After 5 s, the bound of totality, a `ready` node reports `cut_off` and the problem
`disk_stalled` or `engine_stalled`. The status routes use the last snapshot if the engine thread does not answer. The engine's own lag
includes deliveries that wait for a sync, which covers a disk that is slow but not blocked.

A new state was rejected: released clients fail on an unknown one, and already fail over and alert on `cut_off`.

**Tests.** `stalls.rs` in the node's API tests.

**Cost.** One sync of over 5 s takes the node out of a load balancer until it ends. A status request takes 2 s while the engine thread is blocked.
