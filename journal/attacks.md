# Finding attacks that hurt

## Problem

An attack that the engine discards unread passes every test and proves nothing. Each attack therefore has its own name, and most
tests assert an effect at honest nodes as well as the attacker's own count.

## What had to change

- The first drafts pushed crafted messages to arbitrary nodes. The engine ignores a push from anyone but a parent. The working
  route is a claim (an echo or a vote query), which starts a pull, followed by an unrequested pull response.
- A family dilutes its worst attack: with 10 colluders, one of them runs it. `flood` had a p99 of 1,220 ms where `flood-quota`
  alone had 3,679 ms (on an older engine). The worst case needs a run per attack.
- `lie-malleable` exposed two faults in the checker, none in the node. On real processes, two valid signatures of one id counted as
  two messages; the simulator looked only at the first. Now all are verified, and an honest sender may have only one.

## First engine, one attack at a time

Simulated, `wan`, 20% Byzantine, seed 1, single runs of 4 s (50 nodes, commit c0aa0b2) and 3 s (300 nodes, 18220a3). No run had a
violation. All other attacks stayed under 1.1 s at 50 nodes.

| Attack | p99 ms, 50 nodes, 2,000/s | p99 ms, 300 nodes, 100/s | Cause, from reading the engine |
|---|---|---|---|
| `silent` | 702 | 671 | |
| `drop-all` | 903 | 848 | Parents are replaced only after several misses. Most attacks include this one. |
| `flood-quota` | 3,679 | 836 | Simultaneous 2 MiB bursts are admitted before the fair level reacts, and overrun the relays' uplinks. |
| `lie-collision` | 3,241 | 869 | A name resolves to one slot. Honest voters' groups mismatch, and explicit requests are rate-limited. |
| `withhold-predict` | 1,416 | 866 | One voter's claim starts a pull: 69,000 pull timeouts per node. |
| `delay-read` | 1,295 | | Pulls of delivered payloads fill the victims' uplinks (egress ratio 4.3, against 2.4). |
| `flood-excess` | 1,280 | | Not examined. |
| `withhold-parent` | 1,275 | 986 | Messages are relayed before `prev` is checked, and only deliveries are charged (ingress ratio 19 at 300 nodes, against 2.1). |
| `withhold-single` | 933 | 866 | A slot hint leads to a query of the whole sample, which hints every other node (twice the packets at 300 nodes). |

Attacks that answer pulls with "busy" or a bare header just before the timeout were expected to be the worst withholding, since
they are never penalized. They were the mildest (775 and 837 ms), probably because their early echoes help more than their refusals hurt.

## Real processes

The host was shared and mostly saturated, so these are functional results. At 50 nodes and 200 messages/s each family delivered
everything, and a Byzantine node used at most 1.1 times the CPU of an honest one. At 50 nodes and 2,000 messages/s, and at 300 nodes
and 100, the nodes were starved of CPU, and every attacked run collapsed with liveness or totality violations (`silent` had a p99 of 7.3 s).
The same 50-node scenarios, simulated for 8 s at ccdc2cb, had a p99 of 947 to 1,220 ms. Under starvation the ingress ratio rose from 1.3
to as much as 8.6, with tens of thousands of pull timeouts per node, so overload makes itself worse.

## Truncated and zeroed answers alone

`withhold-half` chose its form by the round's parity until b064aeb, when its test saw no `invalid_signatures`. Reverting that commit at b4165aa reproduces the failure.
The attackers got 4 pulls for 5 messages. Four answers were truncated and counted as malformed. One was zeroed, but its receiver had pulled and delivered that message
meanwhile, and dropped the copy as a duplicate without hashing it. The node was right; the test depended on which answer won a race. The commit's explanation, that no
zeroed payload was sent, was wrong.

Sending both forms gets the attacker banned, so no run kept an attacker that only truncates. `serve-truncated` and `serve-zeroed` send one form each. They also advertise
messages that only they hold, so no race decides whether an answer is checked. Adding them to the `withhold` family or to the random schedules was rejected, because
that would change the attacks that every existing seed selects.

## Exact rules

The [manual](../docs/adversary.md) has the summary.

It signs crafted messages in terms of its own choice, without a fence, because an echo needs none.

Each subscriber gets its own crafted vote stream, in which every frame claims a huge number of deliveries. An attacker reaches chosen nodes by pushing a
message to them whole, which they store and do not forward, or by offering a unit to some stripes only.

Colluders share no channel but the network. They know the seed, the clock, each other's keys and the scheduled partitions, but no honest
member's key. They sign nothing after the workload's end. Above the transport they are deterministic, so a seed reproduces a
simulated run.

Unsolicited traffic is paced to 2,000 datagrams/s per Byzantine node (`FLOOD_DATAGRAMS_PER_SECOND`). Request floods concentrate
on as many victims as there are colluders. The coalition's votes for equivocators use the same allowance, so in a `mixed` run of a few seconds at
3,000 nodes several floods never start. `flood-imitate`, `flood-hub` and `flood-borrow` are limited by the engine's publisher
instead, and their outboxes together hold 3 s of the budget. Floods that simply saturate a link are not modelled.

| Name | What the coalition does |
|---|---|
| `silent` | Sends nothing. |
| `drop-all` | Answers probes and relays nothing. |
| `drop-late` | Behaves correctly for a third of the workload, then all members drop at once. |
| `drop-some` | Drops the same tenth of the units everywhere. |
| `drop-repeat` | Relays copies of old shards and offers, so that it seems to contribute. |
| `drop-return` | Relays a shard only to its sender, as if the unit had spread. |
| `drop-offers` | Relays its shards, and so is asked for repairs, but serves none and passes on no offer. |
| `delay-all` | Delays everything, growing from 0 to 2.5 s over the workload. |
| `delay-read` | Keeps subscribing and pulling while it reads 1 KB/s. |
| `delay-shards` | Relays shards and offers 130 ms late, about when repairs start. |
| `equivocate-even` | Sends each of two versions to half of the nodes. All colluders vote toward each node for that node's version. |
| `equivocate-threshold` | Gives one version 94% to 112% of the echoes that it needs. |
| `equivocate-many` | Signs 32 versions of one slot. |
| `equivocate-late` | Sends a second version 1.2 s after the first. |
| `equivocate-victim` | Leaves a version near the threshold, and votes for it only toward one victim. |
| `equivocate-partition` | Reaches both sides of a partition and gives each side its own version. Without a partition, the split is even. |
| `equivocate-twin` | Uses one key from two sockets, each with its own sessions and version, and restarts its vote stream every second. |
| `equivocate-carrier` | Gives an original to a part of the network, and carries it in later terms. After a roster change, and in the last third of the workload, it carries another original with that `origin_seq`, renumbered or not. |
| `withhold-all` | Echoes every message on arrival, before any check, and serves nothing. |
| `withhold-half` | Echoes first, and serves each payload truncated and then half-zeroed. |
| `serve-truncated`, `serve-zeroed` | Like `withhold-half` with one form only, and advertises messages that nobody else holds. Only the zeroed form causes a ban. Part of no family and not of `mixed`. |
| `withhold-slow` | Echoes first, serves one payload per second, and answers "unavailable" just before the timeout otherwise. |
| `withhold-header` | Like `withhold-slow`, but answers with the header alone. |
| `withhold-fragment` | Sends only the last datagram of each large packet, and never repairs it. Real processes only. |
| `withhold-predict` | Echoes slots before their senders use them. |
| `withhold-parent` | Publishes endless descendants of a message that nobody gets. |
| `withhold-partial` | Gives valid messages to 30% to 70% of the nodes, so that the others cannot bind the tips of those voters. |
| `withhold-single` | Gives each valid message to one node, and reports it as delivered. |
| `withhold-cited` | Leaves out a tenth of the nodes, and goes offline when an honest node cites one of its messages. |
| `withhold-chains` | Opens a different chain at every voter, to fill the tables of unbound votes. |
| `withhold-commit` | Tries to force most nodes into the following mode. A quarter of the nodes get one more message of a long chain, so the rest need the coalition's commits, which come one index at a time. |
| `withhold-burst` | Tries the same with a quarter of the nodes: every 3 s it keeps a burst from them, or in a large network offers it to too few stripes, and votes so that the others deliver it. |
| `withhold-select` | Becomes the best-ranked pull source by serving messages that few honest nodes hold. Then it drops all pushes and ignores the pulls for them. |
| `withhold-proposal` | Answers each fence with 17 echoes that do not exist, repeats that with other claims ten times per second, and serves none. |
| `withhold-shards` | Offers each unit to 45% to 90% of the stripes, so that nodes request repairs that few can serve. |
| `lie-signature` | Forges honest senders' next messages, and corrupts the signatures and payloads of authentic ones. |
| `lie-malleable` | Gives different nodes different signatures of one id: torsion, small-order and non-canonical `R`, and unreduced `S`. |
| `lie-header` | Signs false links, predecessors, indexes, roster versions, senders and federations. |
| `lie-votes` | Votes for, and reports the delivery of, one false id in every honest slot. |
| `lie-index` | Binds the true tip of each chain, steps to indexes that do not exist, and rewinds. |
| `lie-restart` | Starts a new vote stream ten times per second, with false tips. |
| `lie-reports` | Lies to following nodes: it reports as delivered its own messages, which no honest node can echo, and a false successor of each honest one. |
| `lie-floor` | Claims to have pruned whatever a node asks for. |
| `lie-collision` | Signs two concurrent chains with the same indexes. The steps of a frame name only the sender. |
| `lie-frontier` | Claims false frontiers, retention floors, stream positions, roster versions and latest headers. |
| `lie-evidence` | Accuses honest members with forged, equal or unrelated headers. |
| `lie-replay` | Replays messages, frames and control packets, also after restarts and pruning. |
| `lie-datagram` | Replays, redirects and corrupts encrypted datagrams and handshakes. Real processes only. |
| `lie-malformed` | Sends truncated, mutated, misclassified and random packets. |
| `lie-original` | Carries originals with a corrupt signature or another key's, and the authentic originals of honest members. |
| `lie-carrier` | Carries its own updates after a false or skipped `prior`, out of order, repeatedly, renumbered without a reason, from roster version 1 without renumbering, and with two ids in one chain of carriers. |
| `lie-retired` | Signs originals, carriers and fence requests with the colluders' revoked and replaced keys, and votes for them. It needs a roster change. |
| `lie-fence` | Answers each fence with forged proofs of the highest term, the sender's earlier requests, false roster versions and slots, and forged messages. It acknowledges an `Accept` without holding anything. |
| `lie-stability` | Reports twice that it has delivered all of each queried chain, or none of it. |
| `lie-shards` | Relays altered shards. Another group starts every second, since a lie causes a ban. |
| `lie-unit` | Signs shards that form no code word, to make honest partners look like liars, and later units with forged messages. |
| `flood-quota` | Publishes at its quota. All members spend their burst halfway through the workload. |
| `flood-excess` | Publishes far more messages or bytes than its quota allows. |
| `flood-imitate` | Publishes through the engine, with the default workload's sizes. The coalition takes a fifth of the budget. |
| `flood-hub` | Publishes through the engine at the member's whole byte quota, which for a hub exceeds the budget. |
| `flood-borrow` | Publishes through the engine as fast as the network delivers, whatever the quota. |
| `flood-shards` | Requests every further shard of every unit, and sends shards of invented units. |
| `flood-resend` | Offers one undeliverable message with ever new nonces: 64 KiB for bandwidth, or empty for signature checks. |
| `flood-incarnation` | Opens a forked incarnation for every message. |
| `flood-subscribe` | Subscribes to every member, repeatedly. |
| `flood-handshake` | Sends valid, repeated and corrupted handshakes. Real processes only. |
| `flood-pull` | Pulls the largest recent payloads. |
| `flood-snapshot` | Requests whole merged frames, votes in old slots and evidence. |
| `flood-votes` | Sends full vote frames for chains that do not exist. |
| `flood-merged` | Provokes frame requests, and sends merged frames of up to 64 parts, requested or not. |
| `flood-allowance` | Empties every node's shared request allowance with small packets, and drops a tenth of the pushes. |
| `flood-carrier` | Carries the first update of another chain in every slot. |
| `flood-prepare` | Sends valid `Prepare` requests in ever higher terms to all members. |
| `flood-accept` | Sends valid `Accept` requests for a growing chain below its promise, and serves that chain. |

Evidence stops echoes for a key, so each equivocator of a slot makes one attempt. The attempts are spread over the workload. Members of
`equivocate` and `mixed` also reach both sides of a partition.

The transport hands the engine a packet whole or not at all, so a payload served at a byte per second is `withhold-all` to the
engine.

### Costs of fence and carrier floods

| Attack | Cost at each honest node | Limit |
|---|---|---|
| `flood-prepare` | About 100 signature checks and 40 KB of log per second, for the whole coalition. Memory holds one promise per member. | Request allowances |
| `flood-accept` | One echo window of messages per key. Only those of the last acknowledged proposal stay for more than about 30 s. | Echo window; each request is charged for the messages that it scans |
| `flood-carrier` | 257 recorded chains per key, and one echo window of carriers | Incarnation limit |
