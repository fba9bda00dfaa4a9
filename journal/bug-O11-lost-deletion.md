# O11: a retry sent a deleted update after a disk loss, a restore or a rollback

**Found by** a tester of 67b73a1f (model-labelled), on real processes. The case of a snapshot was known as K12.

**Symptom.** "closed" was queued and deleted with 204, and "open" was saved. After the node lost its disk, a retry of "closed" with `first_attempt` got 201, and replaced "open" at all nodes.

**Cause.** The [tombstone](bug-O1-retry-sends-deleted-update.md) was only on that disk, and release 0.9.0 does not read it.

**Fix.** The sender fences after a deletion, before it signs another update. That fence and all later ones state in their nonce that the member has deleted an update, and voters of any release store them.
Another data directory gets the last one in the replies to its own fence, and raises its key horizon to that time plus the interval between two such fences, which is 2 minutes and grows with the sender's restarts. It then fences again to state the deletion itself. A restored snapshot also fails its queued updates, as after any fence of another directory.
For release 0.9.0, a deletion also saves the update's key with no content, so that release answers 422 `key_reused`.

| Other option | Why not |
|---|---|
| Refuse every retry that is older than a saved update | It fails the lost requests of each client that has several in flight. |
| Raise the horizon to any fence of another directory | Built first. `voters_that_have_lost_their_disks_get_the_promise_again` then lost a request, although nothing was deleted. |
| Send the tombstones to the voters | It needs a packet, a bound and storage at each voter, and fails among voters of 0.9.0. |
| A fence for every deletion | Each costs one of the sender's limited incarnations, so a client that deletes in a loop would block its node. |

A review (model-labelled) found three holes in the first version: a deletion within the interval, a second disk loss without a restart in between, and the deletion of an update that had failed before a fence which stated no deletion.

**Tests.** `regressions/deletions.rs`. The rollback ran on real processes only.

**Cost.** Updates wait for one fence after a deletion. At a member that has ever deleted an update, a request that was first attempted before that horizon, and is in no history, gets `outcome_unknown`.
After a rollback, the key of a deleted update cannot be used again until it expires.

**What remains.** No member can know of a deletion whose node stays cut off until it loses its disk. The only alternative is to refuse every retry of a request that was lost with a disk. Nor can one know of it before a delayed fence, if a snapshot from after the previous fence is restored. The horizon is also too early if the lost host's clock was behind.
Only the last fences of the present key state the deletion, so a replacement host with a new key misses it, as does one that follows a fence of release 0.9.0.

## The marker replaced a fetched key

A tester of this fix (model-labelled) deleted an update that had failed with `key_reused` after a disk loss. The marker for release 0.9.0 replaced the fetched key of the saved update, whose retry was then a second update.
Only an unused key now gets a marker. Test: `deletion_of_a_failed_update_keeps_the_fetched_key_of_a_saved_one`.
