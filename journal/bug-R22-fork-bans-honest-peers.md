# R22: A node bans honest peers during a fork

A tester of recorded histories found it (model-labelled).

## How it showed

The majority's version 2 rotates a key, which then publishes. One node holds another version 2. After version 3 ended the fork, that node was `ready` with a lag and delivered nothing.
With 8 MiB of retention, it recorded a gap over messages that members held in 2 of 4 runs.

## Cause

It verified the message with its own branch's key, and banned the peers that sent it for 300 s. A failed signature check proves a forgery only if both nodes have the same roster.

## Fix

A search for other results that outlast their branch gave five more cases. Each failed its test in `regressions/roster_forks.rs` before the fix.

| Case | Fix | Test |
|---|---|---|
| The forked node keeps its bans | Every added roster version lifts all bans | `node_of_the_discarded_branch_delivers_from_the_peers_that_it_took_for_forgers` |
| The majority bans the forked node, and its own roster need not change | A ban ends when the peer first advertises this node's current roster | `peers_accept_the_messages_of_a_node_that_has_left_the_other_branch` |
| Evidence against the discarded branch's key stays. After a restart it accuses the right branch's key | It is dropped at the switch, and verified again at a start | `evidence_against_the_key_of_a_discarded_branch_accuses_nobody` |
| With the other branch as `roster_file`, stored messages count as signed by that branch's key | Messages of a replaced version are verified again at a start | `start_with_the_other_branch_discards_the_messages_of_a_key_that_it_does_not_list` |
| A node that has version 3 and still its own version 2 records a gap | It starts no search until it has replaced that version | `history_of_a_version_that_the_node_has_yet_to_replace_is_not_a_gap` |
| A node that cannot join a longer branch stays `ready`, also at `/readyz` | While it reports a fork, answers with a higher version do not count | `node_that_cannot_join_a_longer_branch_is_not_ready` |

Messages that wait for verification or in the relay's queue at a switch carry the old keys too, and are dropped. That has no test of its own.
`forked_node_delivers_the_messages_of_a_key_that_the_other_branch_has_rotated` is the original case on real processes.

Lifting a ban at each matching advertisement would let a forger end its own bans; `forger_that_has_shown_the_current_roster_stays_banned` guards against that.
`/readyz` stays 200 on the side that has a quorum. A 503 at every node that reports a fork would let one stale member take the whole federation out of its load balancers.

## The fix aborted a start

A tester of the roster fixes (model-labelled) repaired a fork at a node that had a pending update, and whose key the right branch rotates. Every start aborted with
`the log has changed since start-up`. Discarding the node's own message keeps its payload for signing again, which requests a sync, and that preceded the check that the first
announcements derive only from durable state. The invalid messages are still left out first, but their records are now appended after that check.
Test: `forked_node_starts_with_a_rotated_key_and_sends_its_pending_update`, which also restarts the node a second time.

## Cost

A forger gets up to two more failed signature batches for each roster version.
