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

A third tester (model-labelled) applied version 3 at a member that an unapplied version 2 enrols. It succeeded and never spread, because the key was checked only for a roster that
the node already had. One function, `check_can_spread`, now covers every case: success means that the roster is on the node's disk, and that the other members accept the node's key.
They do if version 1 lists it, or a version with a delivered message, or if a quorum or a member with an older key has been in contact. Any answer was not enough, since two members of one
unapplied version answer each other. A first attempt judged the peer's key at the time of the request, and refused when the previous request had rotated the only older peer's key.

A fourth tester (model-labelled) showed that an older key is not enough either: it may come from an earlier unapplied version. The peer must now be voting, which it does only after a
quorum has answered it, or have a key that version 1 or a version with a delivered message lists.

Waiting until a peer holds the roster was rejected. A federation of one member has no peer, and dead members must be revocable.

## Tests

`apply_spreads_a_roster_that_is_already_the_roster_file`, `members_that_only_know_each_other_refuse_a_roster_that_they_cannot_spread`
and `members_of_two_unapplied_versions_refuse_a_roster_that_they_cannot_spread`.

## Cost

One optional field in the response, and in the Rust client's `Roster`.
A refusal takes 2 s, in which peers may answer. If a later member restarts without any delivery under its key and without such a peer or a quorum, it takes a new version only as its `roster_file`.
