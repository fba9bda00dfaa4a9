# R11: `roster apply` succeeded for a roster that never spread

A tester of the operator's tools found it (model-labelled).

## How it showed

An operator installed version 3 as `roster_file` while all members had version 1, and applied it there. The command succeeded, no member got it, and a key that version 2 revoked
kept publishing. The same happened at the node that the roster enrolled.

## Cause

Peers ask for their next version, which that node lacked, and `apply` sent only versions above the node's current one. Peers accept no handshake from a key that they do not list.

## Fix

The response to `PUT /v1/roster` names the node's `missing_version`, and `apply` sends each from `FILE.vN` or fails. A node that no peer has answered, and whose key is not that of
version 1, refuses to confirm a roster that it already has.

A second tester (model-labelled) showed the same at a node whose key is revoked or replaced. It now refuses further versions (`revoked_node_refuses_a_roster_that_it_cannot_spread`).

## Test

`apply_spreads_a_roster_that_is_already_the_roster_file`.

## Cost

One optional field in the response, and in the Rust client's `Roster`.

## Still open

A third tester (model-labelled) applied version 3 at a member that an unapplied version 2 enrols. It succeeded and never spread, because `may_be_unknown_to_peers` is checked only
for a roster that the node already has. This case has no test.
