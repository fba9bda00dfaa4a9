# The engine as components

At 15639e2 a node that fell behind did more work per message. With two thirds of the CPU that it needed, it delivered 12 to 55 of 2,000 messages/s in five of seven runs.
Eighteen feedback controllers shared one object. Commit 023e598 replaced them by the components of [protocol.md](../docs/protocol.md).

| Decision | Reason |
|---|---|
| Votes are indexes per chain | A late node counts one vote for a whole backlog |
| Frames are counted twice per vote interval, 64 voters at a time | Counting each on arrival took 53% of 145 to 167 µs per delivery, with 50 syncs per second. This gave 97 µs |
| Every member is a root of one route | No placement gives attackers more than their share of the routes |
| The fair order uses a sender's usage in all stripes | Fair queueing per stripe saw a sixteenth of each sender's traffic, and failed |
| Borrowing ends at 80% of the budget | Relays that run at the whole budget have full uplinks |
| A stripe's burst is 0.2 s, and a standing queue counts as borrowing | `flood-borrow`, 100 nodes, 500/s: p99 2,937 ms with 0.6 s, 1,597 with 0.2 s, 1,327 with both |
| Pulls use an idle uplink, and a reserved share of a busy one | `flood-pull`, 50 nodes: 1,936 to 1,484 ms with the first part |
| Frames carry their send time and the sender's delivered count | A starved node otherwise sees no lag, because the newer frames wait in its socket |

The latencies are single simulator runs on `wan`; the CPU figures are single `bench-node` runs on a shared machine.

## Known and left

- A hub's echo window is 65,536 messages, so hostile hubs together can leave 30 times the planned number of versions in memory (found by reading).
- Reroutes of stored messages are charged to no quota, only to the fair order. `Unavailable` packets are not charged to a peer's allowance.
- The bounds on incarnations per year and on loaded samples have lost their tests.
