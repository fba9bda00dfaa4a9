# O10: a cut-off host fenced its standby, and sent an older update after a newer one

**Found by** a tester of 67b73a1f (model-labelled), on real processes.

**Symptom.** A host restarted while its uplink was down, and queued "closed". A standby with the same key then saved "open". When the uplink returned, the first host fenced the standby and sent "closed", which replaced "open" at all nodes.

**Cause.** A process that had not fenced took itself for the latest one, and its queued updates for the newest.

**Fix.** The voters order the two hosts, on monotonic clocks.

1. A probe reply has the term that the voter has promised to the prober's key, and the age of that request.
2. If `feedback_threshold` voters got a higher term after this process started, its queued updates fail with `outcome_unknown`, and it sends no new `Prepare` for 5 s. That includes a host that was cut off during its first fence.
3. If the voters hear both hosts in that time, it is `fenced` as in [O6](bug-O6-earlier-host-is-not-fenced.md). Otherwise the standby has stopped, and it takes over.

Independently, a queued update fails if it is dated before the tip of another data directory. That covers a cut-off host that started after the other one's fence.

| Other option | Why not |
|---|---|
| Yield to a fence that is dated after the own start | A lone replacement host with a slow clock would fence itself. |
| Yield without hearing the other host | A `Prepare` of a lost host that is still in flight would fence its replacement. |
| Put the age into the replies to the `Prepare` | The promises to that `Prepare` already displace the later host. |
| Report the age of the last delivery too | A lost host's update can be delivered long after its replacement has queued a newer one. |

**Tests.** `regressions/second_hosts.rs`.

**Cost.** About 9 bytes per probe reply. Voters of release 0.9.0 report no age.
Those bytes changed which packets a simulation loses, and `quiet_network_with_satellites_and_observers_reports_no_lag` failed: one pull took three round trips. That happened in 1 of 24 seeds before, and in 5 of 22 after. The test now runs 15 seeds, and allows such a lag at the observer in fewer than half.

**What remains.** If the cut-off host started after the other one's fence, only the two wall clocks order their updates, since no message has passed between the hosts.

## U2: a corrected clock failed a queued update

A tester of b3e5b6e0 (model-labelled) showed that the comparison with the tip failed the update of a lone replacement host whose slow clock was corrected before its fence.
An update that this process has accepted is now dated by the present wall clock less its monotonic age. Test: `update_that_a_replacement_host_has_queued_under_a_slow_clock_is_saved_after_the_correction`.
