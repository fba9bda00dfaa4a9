# X5: The send window paused the only sender of an idle network

**Finder.** A tester of the [send windows](bug-X1-send-windows.md) (model-labelled). It is a regression of those.

**How it showed.** Every voter's syncs slowed to 400 ms. A sender of 1 KB/s among 405 members then needed up to 14 s per update for about 25 s, where 3.9 s are the syncs' own time.

**Cause.** Syncs that are slower than the fastest one count as a queue. The minimum window divided 128 KiB among all members, although one of them sent, so each late message exceeded it and started a pause.

**Fix.** A window is also at least the sender's share of the node's recent deliveries, applied to those 128 KiB. The shares sum to one, so this adds at most two maximal payloads to the network.
No sender is paused while the network has delivered less than that in about 3 s, whatever has made its message late. Under load, the pauses have their earlier lengths.

**Rejected by reasoning.**

| Option | Objection |
|---|---|
| The fastest of the recent syncs | A disk whose bandwidth is the limit has only slow syncs too, so its queue would become the base |
| Dividing by the senders with recent deliveries | At the start of an overload those are few, and each of 3,000 senders would get 128 KiB |
| No pause before an urgent update | Its predecessors must go first, and an emergency makes most updates urgent |

**Result.** The tester's script on real processes, one run each. Its highest latencies fell from 14.0 to 3.8 s with 405 members, and from 18.2 to 3.9 s with 105 members and 4 KB/s.

**Limit.** A busy network whose syncs slow down is still throttled. Its nodes cannot tell that from disks that have lost bandwidth.

**Tests.** `light_senders_are_not_throttled_after_the_disks_of_an_idle_network_slow_down` has 18.3 s without the fix and 3.9 s with it, and `late_message_causes_a_pause_only_beside_the_traffic_of_other_senders`.
