# P1: The latency target is missed

The project's own measurements show it ([performance](../docs/performance.md)). **It is open**, and no fix was attempted, because it needs work on speed.

With the full load per node under all attacks, the p99 exceeds 10 s, and 3,000 processes have not run. A node without enough CPU falls behind for good, and under
overload a quiet sender waits for seconds. [scale-model](scale-model.md) has the traces.

`known_issue_p1_quiet_sender_misses_the_latency_target_when_nodes_lack_cpu` shows the last symptom in simulated time. The full size is too large for a test.
