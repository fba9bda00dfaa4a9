# The losses and wrong answers that release 0.9.0 stated as limits

Each was judged again at 67b73a1f, by reading (model-labelled). None was run again. An attempt that a row names is an earlier one.

| | Limit | Outcome |
|---|---|---|
| K2 | Messages that one member holds become a gap if their successors are pruned everywhere | No fix with what members store. The [attempt](bug-M15-single-holder-before-gap.md#the-attempt) delivered a second version. The gap is explicit |
| K3 | History becomes a gap if its only holder is below about 10 kB/s, or over 3 s away | Some such limit must exist: a liar can imitate any rate, and blocks that sender's later updates while it is awaited. The limit can be lowered only at that [price](gap-deadline.md#large-messages-on-a-slow-link). The gap is explicit |
| K4 | A catch-up beyond `max_size_mib` prunes a quiet sender's newest update first | The [attempt](bug-M45-catch-up-prunes-newest-update.md) broke totality. Pruning by timestamp would fix it, and needs another log format. An update with a subject now stays readable and citable as an entry |
| K6 | A simulated run reported durability violations | [Traced](slow-disks.md#the-durability-violations-traced): nothing was lost, and the blocking reads behind the stall are gone. |
| K11 | A retry is a second update after a step back of over a day, or after a slow clock is corrected while the node is down | The node sees the same readings in a harmless run: a wrong reading of 2099, or an outage. [Refusing in both](key-horizon.md) refuses every unknown key for good in the first. In the second it was built, and refused the requests in flight at a crash. It takes an expired key in addition |
| K13 | History of releases up to 0.6.0 shows an update twice | [No complete fix](old-copies-and-damage.md): those headers do not say that they are copies. The doubtful records have `possible_duplicate` |
| K14 | A marked checkpoint misses a fork at a node that has pruned the fork and skipped part of the ancestry | That node has no header of either, so it cannot tell a fork from an ancestor. [Refusing](checkpoint-marks.md#options) gives 410 for nearly every checkpoint at every new node. A fork needs a broken precondition |
| K15 | A client that ignores `origin_seq` gets repeats or 410 if the node has pruned its entry's `seq` | [Fixed since](bug-K15-pruned-carrier-in-checkpoint.md), unless the node has never learned that carrier's update |
| K27 | An equivocating key gets two ids under one `origin_seq` after a steep step or pruning | After a steep step, no honest voter of the new quorum need have seen the first id. After pruning, a fix needs every id forever: 5.5 GB a day at 2,000 updates/s. Refusing renumbered carriers would block honest senders for good |
| K32 | A hand-written configuration without token sections or markers accepts the default tokens | It equals a valid released configuration. [Refusing it](bug-N8-removed-tokens-return.md) was built, and stopped upgraded nodes |
| K48 | A disk loss around a key change or a steep step can fork a sender | The fence needs its quorum to share an honest member with the one that decided. Only a handover by the old quorum ensures that, and it would forbid revoking dead members |
| K51 | Nodes show different `seq` values for a renumbered update | Keeping the `seq` needs voters that can compare the id. Otherwise two ids could share it, which ranks worse. `id` and `origin_seq` are equal everywhere |
| K52 | A gap follows 5 s without service | One of 3,000 members is always offline, so any longer wait delays every returning node beyond totality. [60 s was the earlier rule](gap-deadline.md). The gap is explicit, and the current state is fetched |
| K54 | A retry without `first_attempt` is a second update once its key has expired early | It is identical to a new request. Refusing new updates instead was the [earlier rule](key-horizon.md), and blocked a node for 30 days. The shipped clients send `first_attempt` |

## Delays and bounds

| | Limit | Outcome |
|---|---|---|
| K23 | A node on 1 Mbit/s pulls updates that are still being pushed | [Fixed](bug-K23-pull-duplicates-slow-push.md) once the node knows its link. Before that, a quarter of the seeds still fall behind; the attempts are there |
| X3 | One of 2,000 observers cannot use its reserved rate | The [attempt](bug-X3-observer-misses-reserved-rate.md#the-attempt) stalled that observer at a rollback, and was undone. It needs a required wire version |
| K28 | A hostile root repeats a stalled message's offer, and a partner that alters large shards is banned late | Open; nothing was built. By reasoning, remembering each offer takes memory per retry without a bound, refusing offers of stored messages removes stripes from honest retries after a partition, and a threshold on the nonce's epoch lets a root block those retries once it has wrapped. Finding false shards without the messages needs error correction, whose 10 spare shards locate five liars of the six expected |
| K29 | Undecided messages with a ready vote stay in memory, and the bound exceeds 512 MB | Open, and not attempted. Such a message may have been delivered elsewhere, so it cannot be dropped. Charging it to the key's next window would let liars [block an honest sender](bug-R21-old-echo-windows.md), since they can complete its echo quorum at one node only. A fix must move those versions to disk |
| K31 | An outdated node that hears only retired keys notices no change, a retired key's message with ready votes is delivered, and a refused version can spread | No fix without a handover. The first node gets the same packets as in a run without the change. The message may have been delivered elsewhere before the change, so refusing it breaks totality. [R27](bug-R27-rotated-key-spreads-refused-roster.md) has the third argument, and a fix that was undone |
| K33 | A host on the path can forge `key_mismatch` and `wire_version`; descending inserts and hostile documents cost CPU | No fix for `key_mismatch`: the node's roster lacks the key that could sign it. Authenticating `wire_version` would change released handshakes. Such a host can drop all packets anyway. The two costs were not attempted; the echo window and the parser's limits bound them |
| K39 | The default `uplink_mbit` on 1 Mbit/s | [Fixed](bug-K39-relay-ignores-measured-uplink.md), except for an update before the first measurement |
| K40 | A satellite catch-up misses its limit in some seeds | The [attempts](bug-K40-satellite-catch-up-margin.md) failed |
| K43 | Observers pull from the fastest voters | The [attempt](observers.md#spreading-the-pulls) made observers 5 to 15% slower, and was not kept |
| K45 | A reader at 1 kB/s is disconnected | [Fixed](bug-K45-slow-reader-is-disconnected.md). The delay of filtered `--confirmations` was not attempted |
| K55 | Hostile observers delay honest ones | No fix with secret committees. A voter cannot tell 2,000 hostile subscribers from honest ones that have drawn it, and a frame for each every 2 s takes 40% of its uplink, by calculation. A fix needs a proof of that draw, and so another wire version |

## Second reading

Another developer (model-labelled) checked these, by reading unless a row names a run.

| | Outcome |
|---|---|
| K2 | The argument holds: the returning node gets the same packets from an honest holder as from a liar with a hostile sender. But it had also covered a loss with a fix: members [denied the updates that they held in carriers](bug-M80-gap-over-updates-in-carriers.md) |
| K3 | It holds, for the round trip too, which a liar can imitate as well. It shows only that some limit exists: the present one is a choice between this loss and K30's delay |
| K4 | The earlier attempt and its argument stand; no new one. The log would have to drop an entry that is not its oldest |
| K25 | Still present, now as `known_issue_k25`: with 10 ms per read, eight updates with 64 old links each take a returning node over 5 s. No fix keeps both rules: `links` has only ids that this node has compared, and `decided_message_has_every_link_checked_after_a_restart` forbids the earlier timeout that marked the rest as unverified. The voters' echoes prove nothing, since they may have pruned the link. The heavy sender with over 4 million records was not measured |
| K27 | It holds for steep steps. **For pruning it is overstated.** A voter keeps each chain's last id, so the headers from the carried original to that id would prove it, without an id per slot. That proof has no bound on its length, but a voter stores only a window of carriers, and a gap can hide the last id. Requiring it would block an honest sender for good in those cases, and a packet for longer proofs would not come from senders of 0.9.0. Not built |
| K30 | No fix. The later update may not precede the history, a gap over served history is a loss, and the 600 kB of `known_issue_m78` need 24 s of the holder's link |
| K37 | [M59](bug-M59-recovery-repeats-confirmation.md) is fixed. [M12](bug-M12-backlog-not-oldest-first.md#what-remains) has failed attempts and a calculated lower bound of about 5.0 s; no new attempt |
| K42 | The 7.5 s after a replacement did not reproduce, so it stays untraced. In six runs on real processes, half of which killed the replaced member, all nodes had its last update within 0.13 s of the first. In 160 simulated cases, all or none had it 5 s after the change (`last_update_of_a_replaced_member_reaches_all_nodes_or_none_within_the_totality_limit`) |
| K52 | It holds. Waiting longer only while no later update is blocked would not help: the node could not prove that it is current, and would answer 503 whenever one member is offline |
| K53 | No fix for small limits. A node must store what it has echoed or accepted until that is decided, so a hard limit needs either a stop of its votes or the pruning of unread records. Release 0.6.0 did the latter, and [C20](bug-C20-pruning-overtakes-the-state.md) shows what that loses. Subtracting the working space from a large limit would delete history at the upgrade |
