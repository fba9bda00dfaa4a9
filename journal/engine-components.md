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

## Imports, state and timeouts

At ef0223ff, at least 15 of the top-level modules lay on an import cycle. Six moves ended that: the votes of a chain to `votes`, `tag` out of `wire`, `Arrival`, `Gap`, two limits, and the mixing function. `tests/imports.rs` keeps it so.
A component defines its own packets and `wire` composes them, so those components must not import `wire`. Moving the packets instead would have separated them from their signatures.

The engine's deferred queries, discovered chains, revocations, conflicting headers and the standing of its key became components, and the recovery's fields private. One timestamp had three writers and no reader.
A simulation of 24 nodes under `mixed` ended in the same state hash as before, and eight fault schedules in the same report.

`timeouts.rs` has the times after which a component gives up. About 75 intervals that only pace work stay beside their code, because a table would separate them from the rates that they derive from.

## Known and left

- The engine still holds its queues of unrouted input, and the publisher gets the log and the stability component as arguments.
- The rules by which an update replaces an entry of the current state are in the store, beside the index that they change.
- A hub's echo window is 65,536 messages, so hostile hubs together can leave 30 times the planned number of versions in memory (found by reading).
- The bounds on incarnations per year and on loaded samples have lost their tests.
