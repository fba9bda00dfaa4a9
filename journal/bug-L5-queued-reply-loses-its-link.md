# L5: a reply that a recovering node had queued failed with `unknown_link`

**Found by** a tester of 67b73a1f (model-labelled), on real processes, in two ways.

## The link was saved during the recovery

**Cause.** A queued update waited for an unknown link only until the end of the recovery, which delivers what was saved before its start. The proof of [L4](bug-L4-delayed-node-refuses-link.md) applied only to held requests.

**Fix.** The update fails only after a proof of being current that is later than its acceptance. One proof covers all that is queued. A link to a failed, deleted or later own update still fails at once.
The wait shares the 60 s of the wait for the state, so a node that stays behind does not block its queue for good.

**Cost.** A mistyped link delays the queue by 1 to 3 s.

## The link was pruned while an earlier update waited

**Cause.** Only the head of the queue looked up its links.

**Fix.** The outbox indexes the unresolved links of its queued updates, and each delivery stores its slot in those that cite it.

**Cost.** One lookup per delivery, in an index that is usually empty.

## Test

`queued_replies_keep_links_that_arrive_after_the_recovery_or_are_pruned_before_their_turn` fails without either fix.

## A cut-off node denied a link

It answered a new request with 422 `unknown_link` at its timeout, which clients do not retry. It now answers 503 unless it is current, as a [lookup](bug-L2-cut-off-node-answers-not-found.md) does. Test: `node_that_is_not_current_does_not_deny_a_link`.
