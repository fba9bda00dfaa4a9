# Review of the changes after the coded stripes

A model-labelled review of the diff from ef0223ff to release 0.9.0, by a model that wrote none of the features. It looked for safety defects, and for tests and checkers that became weaker.
Findings come from reading, unless a measurement is given. [changed-tests-stripes](changed-tests-stripes.md) covers the changes before that commit.

## Defects

| Area | Defect | Outcome |
|---|---|---|
| Pulls | The order by recent usage had no minimum share. In a unit test, a peer that saturated a responder got nothing for 6 s once one idle peer started to pull, and for 15 s with four. After 5 s, history that only this responder holds becomes a gap | Fixed: peers that have waited 1 s get every second turn. The longest wait in that test is 1.0 s. The gap itself was not reproduced in the simulator |
| [Upgrades](rolling-upgrades.md) | `roster apply` took 309 of 512 for a quorum, where a message needs 357 | Fixed |
| Upgrades | A node that needed an upgrade kept counting votes under its outdated roster | Fixed |
| [Observers](observers.md#what-was-wrong-at-first) | Four defects in reads, reports, credit and windows | Fixed |
| Pushes to followers | Which partner pushes a slot is public, so hostile senders could direct their large messages to hostile followers | Fixed by a byte limit per follower |
| Lag after an outage | `maintain_outage` tolerated 203 of 512 streams that lack frames, but an observer or a follower expects only 128. The outage then ended after `STRAGGLER_TIMEOUT` without any frame | Fixed: it also requires `report_threshold` current streams of the committee. Only a unit test covers that size |
| Confirmations | A lying node can suppress the warning about an omission, by reporting lag or by reconnecting | Open. It changes no delivery |

No defect was found in the handshake's choice of a wire version, in the verification of a random share of small offers, in the recount of a node's own votes, or in the counting of votes: no quorum counts an observer.

## Changed tests and checkers

| Change | Verdict |
|---|---|
| The oracle accepts a gap over a carrier in place of a dependency | Justified. Only at a subscriber, for an explicit gap over the carrier's exact slot |
| The oracle's wait for a gap continues across a pause | Justified. It accepts only what it would accept without the pause |
| The promise check allows for a node's clock offset | **Weakened** at first: the offset came from the node's own timestamps, had no limit, and also extended the staleness limit. It now applies only to expiries, up to 1 s |
| The test of large stripes no longer requires a shard request | Justified. Two of 27,805 units made one by chance, and a new test causes about 3,400 |
| `offers_of_a_queued_message_*` failed once small offers were verified at random | Its offer is now large enough to be verified always. The assertions are unchanged |
| The upgrade test accepts `pending` from a stopping node | As strict. It follows that update until it is saved |
