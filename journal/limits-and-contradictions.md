# Limits that could hide bugs, and contradictions between pages

A review of release 0.2.0 (model-labelled) listed 24 limits that were weaker than the promises, K1 to K24, and 17 contradictions, L1 to L17. This is the state of each, by reading the
present pages and tests. An argument here is reasoned, not proved.

## Limits

| | Limit | State |
|---|---|---|
| K1, K2 | The p99 is missed under attack, and 3,000 processes have not run | Open: P1 |
| K3 | Catch-up and overload exceed 5 s | Open: M5, M10, M12, M19, M20 |
| K4 | A large backlog arrives at link speed | No protocol moves bytes faster than the link. Waste of that link is M5 |
| K5 | New messages need about 70% | Two sides of a partition that both decided could differ in one slot, so at most one may |
| K6 | Traffic beyond capacity waits or gets 429 | Memory is bounded and nothing is dropped, so it must wait. A quiet sender's delay is P1 |
| K7 | A delivered equivocator's message may wait for offline members | Its only honest votes may be theirs. A lower threshold would let liars invent history |
| K8, K9 | History beyond every member's retention is a gap, and its dependents follow it | Nobody has the bytes. The gap and `unverified_links` are explicit, and waiting would block those senders for good |
| K10 | A gap was recorded early | Fixed: M1, M26, M30. Open: M15 |
| K11 | 1% of fault schedules violate a promise | [M10](bug-M10-fault-schedules.md) |
| K12 | A message can arrive `late` after a disk loss | A recovering sender cannot learn of a message that only unreachable members hold, so an unsaved one is marked. For a saved one it is U5 |
| K13 | Copies repeat after pruning; keys expire; `subscribe` repeats after SIGKILL | The first is U7. Keys without expiry have no bound. A consumer's effect and its checkpoint are two writes, so a crash between them repeats or loses one record |
| K14 | A `seq` can be reused; a `ready` node can answer 404 | The first is open, U5. The second needs a message that no reachable sample member reports, which looks like none |
| K15, K16, K18, K23 | The probabilities, their model and the size of the sample | Assumptions of the sampled design, in `docs/bounds.md`. Samples that an adversary can learn and then corrupt are not covered. No external audit |
| K17 | One version of an equivocation can be delivered | The second can be signed after the first is delivered |
| K19 | Damage to the last sync, or a deleted newest file, rolls the log back | With both copies gone it equals an unfinished write. The node then recovers as from a backup, and peers return what it had saved. Damage as a gap: fixed, M2 |
| K20 | Data can exceed the size limit | Fixed for catch-up, pending updates, keys and old versions: M13, N7, N15, R21. Open: M11, Q4 |
| K21 | A stolen key publishes until it is revoked | Nothing distinguishes its holder from the member. Retired keys get no new echo: R2, R5 |
| K22 | A fork splits the federation; a wire version needs 70% | Both sides hold valid signatures, so the authorities must choose. Each node reports it: R6, R22 |
| K24 | The checkers allow more than 5 s | Narrowed in [T](bug-T-weakened-checks.md), which names the two that stay weaker |

## Contradictions

| | Resolution |
|---|---|
| L1, L2, L3 | The promises stand, and the README lists each miss as a known issue |
| L4, L7, L8, L11 | The product was fixed: M1, U2 and R8, M2, U8 |
| L17 | The example was fixed: Q25 |
| L5 | The reuse of a `seq` is the known issue U5, and the page on backups links to it |
| L6, L13, L14 | The pages now state the exception: updates of a revoked key, the publish scope at the outbox, the window of hubs |
| L9, L10, L12, L15, L16 | One page omitted a condition that the other stated. It was added |

## Contradictions of release 0.9.0

| Statements | Resolution |
|---|---|
| 2 s and 5 s are promised, and missed | The promises stand, and name the miss. The [attempts](overload-full-size.md) did not reach them |
| A backup of any age works; a restore can fork | [No fix](remaining-limits.md) (K48). The page on backups states the precondition |
| Reads work in every state; the state gives 503 | The stronger one would serve stale answers. It now speaks of the log |
| A gap only if nobody served it; a node may skip what it could fetch; "no peer retains them" | Gaps now name their updates, so the guess remains only for peers of 0.9.0 and hostile senders. The console's page says "served" |
| Pruning only at the limits; pruning for a full disk | The product was fixed for the default limit (O4). Without room for new records the node could only stop, so the promise names the full disk |
| An outdated state is fixed, and still known | The product was fixed by the proof of being current |
| The budget suits 200 Mbit/s; floods need 300 | Floods on 200 Mbit/s fell from 31 s to 9.9 s and still miss, so the page states both speeds |
| All configurations open; one without token sections is refused | Accepting it would restore revoked tokens. The changelog's promise names its upgrade steps |
| A slow node delays no other; many stall the network | No quorum, no delivery. The promise names the quorum |
| 503 replaces 404; 404 after a pause | The product was fixed by the proof of being current |
