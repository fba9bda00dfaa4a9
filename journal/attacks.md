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
