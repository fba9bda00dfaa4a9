# O10: a cut-off host sent its queued update after a newer one of its standby

**Found by** a tester of 67b73a1f (model-labelled), on real processes.

**Symptom.** A host restarted while its uplink was down, and queued "closed". A standby with the same key then saved "open". When the uplink returned, the first host fenced the standby and sent "closed", which replaced "open" at all nodes.

**Cause.** A fence failed only the queued updates of an earlier process, on the assumption that this process had started after the other directory's last activity.

**Fix.** If the tip of the fence is from another data directory, every queued update with an earlier timestamp fails with `outcome_unknown`. A pruned tip counts with the time of that directory's fence.
A tip in the future of this node's clock fails nothing, or a replacement host that boots with an old clock would fail all that it has queued.

**Not changed.** The host that completes its fence later publishes, here the one that started earlier. It could yield to a fence that is dated after its own start, but then a lone replacement host with a slow clock would fence itself.

**Test.** `update_that_a_cut_off_host_has_queued_does_not_follow_the_newer_one_of_its_standby`.

**What remains.** Only the two clocks order the two updates, since no message has passed between the hosts. A skew above the time between them hides the case.

## A deletion that is lost with its disk

The same tester showed that a retry sends a deleted update after a disk loss, a restore of an older backup, or a rollback to 0.9.0. No member has ever seen the update or its [tombstone](bug-O1-retry-sends-deleted-update.md).
The node thus cannot tell that retry from one of a request that was lost with the disk, which it must publish. Refusing every retry that is older than a saved update would fail the lost requests of each client that has several in flight.
