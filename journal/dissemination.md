# Relay trees, injection and pull

Figures are p99 in ms from single deterministic simulator runs: `wan`, 2,000 messages/s, 20% Byzantine, 100 nodes and seed 1
unless stated. Runs last 5 to 12 s, so the first seconds, in which bad parents are found, dominate. Rows that name several changes
were not measured apart.

## Problem

A node's uplink carries 2.9 copies of the payload, and votes take up to 0.5. A relay amplifies its stripe 16 to 24 times, so
one 64 KiB message occupies it for 60 ms. The busiest sender has a fifth of all traffic, and each of its messages is echoed only after
the previous one. Any late message in any stripe therefore delays that whole chain. Per-stage timestamps showed this: the median message
arrived after 125 ms, and the p99 of the echo was 750 ms.

## Options tried

| Change | Before | After | Kept |
|---|---|---|---|
| Nearest parent and nearest entry roots (`399d39c`), 50 nodes, six seeds | 708–877 | 848–1,006 | No |
| Nearest parent, up to an even share of children (`87a8d45`), 600 nodes | 824 (p50 682) | 866 (p50 637) | No |
| At most 1.5 children per stripe count instead of 2.25, leaves as overflow parents, serving that yields to the uplink queue (`73beafa`), and parity in the simulator's link: `drop`, `delay`, `withhold`, `mixed` | 1,435, 2,081, 1,850, 1,483 | 1,086, 1,149, 1,309, 1,097 | Yes |
| Senders put large messages on a lightly loaded stripe (`7744937`), `silent` | 1,169 | 964 | Yes |
| Entries without votes for held messages (`595720f`), pull alone | 4,401 | 984 | Yes |
| Each claimant counts once (`595720f`), pull timeouts per 1,000 deliveries under `withhold` | 1,180 | 142 | Yes |
| Retry only the injection that blocks the chain (`20837b8`): `withhold-partial`, `lie-collision` | 1,796, 1,711 | 1,278, 1,219 | Yes |

## Wrong guesses

- **Proximity would help.** It does shorten paths, but members at central sites collect children until their uplinks are full. Even
  load matters more than distance.
- **Pull alone would be far slower than trees.** Its 4.4 s came from chain order, not from round trips. Each message of a hub went to
  different holders, none of whom could echo it, so nobody else learned that they held it. Announcing held messages made pull alone nearly as
  fast as the trees at 100 nodes. Trees remain because they need fewer packets and less CPU, and keep the hub's upload at 1.9 instead of 2.7.
- **A sender should retry every unconfirmed injection.** One slow stripe made a hub send all later messages up to four times, and then give up on
  the one that mattered. On 96 real nodes the hub's egress ratio reached 6 and its chain stopped.
- **Balanced stripes are free.** Under `mixed` the same commit pair raised the median from 694 to 784 ms and the p99 from 1,119 to 1,229.
  The cause was not isolated.

[Relay load at scale](relay-load.md) has the cause, and the choice that replaced it.
[Erasure coding](dissemination-erasure-coding.md) has the comparison with a design without trees.
