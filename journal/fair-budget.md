# Sharing the network-wide budget

Figures are honest senders' p99 in ms from single simulator runs of 5 s: 100 nodes, `wan`, 2,000 messages/s, 20 attackers.

Nodes decide alone which messages to relay and echo. If they admit different ones, bandwidth is spent on messages that never reach a threshold.

| Design | `flood-quota` | `flood-excess` | `withhold-parent` |
|---|---|---|---|
| A window of 1.5 s of each sender's fair rate, charged at delivery, and no admission after a message whose ancestor is missing for 1 s (`20837b8`) | 6,039 | 3,646 | 2,171 |
| The quota as the only window, and a fair *rate* while traffic exceeds half of the budget (`746fd24`, which also uses one stripe per 10 members instead of 6) | 1,033 | 1,290 | 1,273 |

The fair window looked ideal: all nodes deliver the same messages, so they compute the same window, and it throttles the network when
latency rises. That feedback was the flaw. Flooders raised the latency, honest hubs then exceeded their windows, and relays withheld their messages.

Blocking descendants was meant to stop `withhold-parent`. It also hit an honest hub with one late message. The blocked messages were not
relayed, which made further holes at the relay's children. A hub's messages reached the median node 4 s after they were signed.

A rate limit has no such feedback, since a sender below its fair rate is never refused. Its cost is that bursts above the quota's rate get only
the first half of the budget. Bytes that were relayed and then evicted are charged to the quota, which bounds `withhold-parent` over time.
