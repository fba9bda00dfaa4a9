# M10: fault schedules violate totality and repeat updates

**Found by** the simulator's random fault schedules, and traced by a developer (model-labelled). **Partly fixed.**

Each seed was traced at the commit where it failed, in a build that logs every delivery, every received control packet, and each chain's state at every
stall check. Logging does not change a run. Every test below failed with its fix disabled.

## Fixed

| Seed, commit | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 711498, c2e6028 | Most nodes delivered 0.3 s late | Byzantine commits let five nodes deliver. The others needed the commit of a recovering node. Its slow link had just recovered, and it fixed its phase 3 deadline from a response time of 2.96 s, which was 0.36 s a second later. Liars kept that phase busy | The deadlines follow the current response time | `hint_deadlines_follow_a_falling_response_time` |
| 800072, 801038, 031c258 | Clients read an update twice | A sender resumed after its pending messages had been delivered and pruned elsewhere. It adopted a new roster and signed them again 40 ms later, before any report arrived | After an outage, a sender signs again only once a quorum's streams are current and it has the own deliveries that they report | `sender_that_returns_to_a_new_roster_does_not_repeat_updates_that_the_others_have_pruned` |
| 802044, d035e21 | The same, without pruning | The first copy was damaged on disk, so the second could not be compared with it | The delivery waits for the repair, or until every member lacks the message | `copy_of_a_damaged_message_is_an_alias` |
| 801144, 802031, 802124, 803650, 805096 | Up to 60 s late, with all members honest and online | A search waited for the reports of any holder of fetched messages, even if the holders were too few, had not delivered them, or had pruned them since | Holders count per fetched run, only if they can report it, and are asked again | `holder_whose_report_cannot_decide_its_messages_does_not_delay_later_ones`, `fetched_run_is_awaited_only_while_enough_of_its_own_holders_may_report_it` |
| 803071, fe9b961 | 15 s late under `flood-excess` | Nodes that lacked the chain's tip counted too few readies. By reading: a pull that waits for the budget counted as a fetch in progress, which suppresses the chain's queries | A committed head is queried while only uncommitted successors are missing | `committed_head_is_queried_while_an_uncommitted_successor_is_fetched` |
| 805839, before 0d98c19 | A message was neither delivered nor in a gap | Restarted members did not announce a pruned tip beside a fork, since a floor would name it. A node that fetched the fork from one holder asked for no floor | Every tip is announced | `tip_beside_a_fork_is_fetched_after_the_members_that_have_pruned_it_restart` |
| Scripted | A damaged pending message blocked its sender for 6 s | The request to peers started only after the stall timeout | It starts when the damage is found | `damaged_pending_message_does_not_block_its_sender` |

The first fix of the search counted all holders above the head. Seeds 803650 and 805096 showed that holders of a later run, and other searching nodes, still caused the wait.

**Cost.** No format changes, and nothing was measured. After an outage, signing again waits about one more round trip. A sender that repeats the key of a damaged message
waits at that node until the repair. A restarted node's first frames list its pruned tips, as a running node's do. Messages that too few holders can confirm become a gap at once
instead of after 60 s.

## Seed 710377

At c2e6028 a wiped node, after a power loss of all nodes, got a message 0.8 s late. Only one member retained it. Pulls from one member after another reached that holder after 4.6 s,
and the query that confirmed the id then waited 1.2 s for its backoff. The search of all members (bug M1) has replaced the first part. The backoff, of at most 1.6 s, remains.

## Open

| Kind | Seeds | Cause | Expected-failure test |
|---|---|---|---|
| An update is repeated, reordered or marked `late` | 803347, 803651, 805052, 805423, 805624, 805648, 805841, 805976 | A roster change makes a sender sign again, and both copies are decided. A node has pruned or skipped the first when the second arrives | `known_issue_u7_copy_beyond_the_remembered_updates` |
| About 55 s late | 802048, 812098 | A node that waited 60 s for a silent member could not vote in that chain | [Fixed](bug-M4-search-stops-quorum.md) |
| Late while all nodes lack CPU | | See `bug-T-weakened-checks.md` | `known_issue_m10_cpu_overload_of_all_nodes_exceeds_the_totality_limit` |
| 2 s late after a slow link recovers | 807622 at 00157bc | A stale median response time | Fixed. With the later requester applied to that commit, the seed uses 2.7 s instead of 7.3 s. Its test is `samples_of_an_earlier_overload_count_only_while_the_link_is_loaded` |
| Other late deliveries, mostly with pruning | 807416, 812190, 812268 | [Below](#the-reorderings-at-a069a57) | None |

Also not traced: seeds 10119, 10436, 11238, 11732 and 12889 at 33fa6cb, and the catch-up with 12,470 violations and the restart of 90 s, whose commands were not recorded.

## Series

No schedule reached its timeout of at least 400 s. The slowest took 358 s on an overloaded machine, so the earlier ones that exceeded 60 or 120 s were
probably only slow. Their seeds are unknown.

| Engine | First seed | Finished | With a violation |
|---|---|---|---|
| 893bd5f, with the earlier checker | 800001 | 150 | 5 |
| aba64c7 | 801001 | 314 | 11 |
| Just before 0d98c19 | 805001 | 1,192 | 12 |
| Just before 092e0fe | 807001 | 856 | 8 |
| 2d3ab5d | 820001 | 1,389 | 15 |

Each series was stopped with up to ten schedules still running.

## The series at 2d3ab5d

Every seed was reproduced at that commit, and traced with the same logging.

| Seeds | Cause | State |
|---|---|---|
| 820823 | A copy arrived after the node had pruned its original | [U7](bug-U7-update-identity.md). It still fails, because segments of 4 to 16 KiB remember only 3 to 11 updates |
| 820061 | Copies of skipped updates came after the successor of their gap | [M25](bug-M25-copy-of-skipped-update-out-of-order.md) |
| 820877, 821127, 821253 | After a cold start with the minimum of voters, a searching node did not vote | [M4](bug-M4-search-stops-quorum.md) |
| 820353, 820503, 820762, 821109, 821142, 821161 | A log of 1 MiB made the backlog count as full, so pruned history was fetched as headers first, and its payloads one per round trip | With only the minimum size of 2bbbfba applied, none is late; 821142 then has a reordering, which was not traced. Larger backlogs: [M19](bug-M19-slow-catch-up-with-small-limit.md) |
| 821047 | By reading, the same: a suspended chain was not fetched, until the others had pruned a new message | Passes at 720d581. Not checked with that change alone |
| 820395 | Six restarts in 0.6 s used up the node's handshakes for 3 s. Probes that had waited for them then set the pull timeout to 2.8 s | With only the `repair/` part of 2bbbfba applied, 3.1 s of the limit are used |
| 820487 | Traced at 720d581: a member's merged answer claimed slots that it lacked | [M22](bug-M22-merged-holdings-delay-gap.md) |
| 820382 | A start pruned a delivery of the interrupted write from a log of 1 MiB. The flipped bit was at another node | The 410 is correct; see below |
| 821290 | No hang. The vote monitor checked a whole undelivered chain for every vote, which took 88% of the time | The monitor remembers checked branches |

## The series at 720d581

4,103 schedules from seed 900001 had 24 violations.

| Seeds | Cause | State |
|---|---|---|
| 901017, 901206 and eight more | The schedule applied a roster at a revoked node, and took the refusal for a violation | The refusal has since moved from the engine to the API, so the check is as it was |
| 900080 | As 820382 | The client reads such entries from a copy of the disk. This is the one outcome that the checker accepts and did not before |
| 900219, 901029; by their violations alone 901084, 901632, 901823, 901920, 903562 | As 820823 | U7 |
| 900757 | As 820061 | M25 |
| 902814; by its violation alone 904023 | As 820877 | M4 |
| 902044, 902729 | As 820487 | M22 |
| 900099 | Each refused pull cost 2 s | [M23](bug-M23-refusal-delays-next-pull.md) |

Two short series on intermediate commits showed these further forms:
- 910535: as 820877, without a cold start.
- 920454: as 820877. A link that one node had delivered lacked its quorum for 10 s, so that node took it for stranded and failed its reply.
- 910149: M19 with a flood's backlog, 28 s late.
- 920817: a flood's backlog of about 20 MB took 5.2 s ([M12](bug-M12-backlog-not-oldest-first.md)).
- 930482: a regression of the first fix of M25, since corrected. The same run has a message that three nodes delivered and pruned while the quorum was absent. All others stored it, could not
  decide it, and recorded a gap after 60 s ([M15](bug-M15-single-holder-before-gap.md)). The checker accepts that gap.

`known_issue_m10_some_random_schedules_violate_a_promise` listed seeds, and would flip with any change of timing. Its seven seeds with a fixed cause are now `schedules_with_fixed_causes_keep_every_promise`.
The eighth, 820823, is in `known_issue_m10_some_schedules_repeat_an_update`. Each open cause also has a scripted expected-failure test under its own id: U7, M12 and M19.

A restart loop leaves the least slack. A member gets four handshakes at once and then one per 3 s, and retries once per second, so nine of the ten slowest schedules
that were examined used 4.1 to 4.4 s of the limit after one. None exceeded it at 720d581, so the limit on handshakes is unchanged.

## The last series

The goal of 10,000 schedules without a violation is not met. With the fixes of M4, M22, M23, M25 and U7, 1,538 schedules from seed 940001 finished on an overloaded machine. Two had a violation:
940992 repeats an update beyond those that its log remembers (U7), and 941313, which was not traced, has a violation of the same form. Four more failed only the simulator's outdated check of rosters at a revoked node.

540 further schedules from seeds 950001 and 980001 had two violations: 950237 is [M38](bug-M38-echo-quorum-at-sender-blocks-it.md), and 980170, not traced, has the form of U7.
From 980001 on, the monitor requires that the grounds of a searching node's vote precede that vote. It had checked only that they exist at the end of the run.

With the fix of M38, 790 schedules from seed 990001 had three violations:
- 990094 and 990679 repeat updates. The second repeats one that is older than its node's retention; neither was traced further.
- 990657: after a rollback, a sender failed two restored pending updates, because a peer showed it a newer own message. The promise allows `failed`, but the simulated client does not publish a failed update again,
  so the checker reports it as never confirmed. That is unchanged. The stated cause, that newer messages "were delivered", was inexact, since none had been.

Each series was stopped with up to eight schedules still running.

## Late deliveries at a069a57

| Seed | Cause |
|---|---|
| 1101422 | [M47](bug-M47-abandoned-partial-response.md) |
| 1101427 | [M48](bug-M48-restart-loop-delays-handshake.md) and [M49](bug-M49-source-delays-trial-pull.md) |
| 1101708 | [M50](bug-M50-checker-ignores-link-slot.md), a fault of the checker |
| 1106052, 1106260, 1106330 | No hang. Each has over 100 nodes and a flood, and finishes without a violation after 97 to 135 s of CPU time |

With these fixes and others, the first three use 1.0, 2.7 and 1.4 s of the limit. Of 70 further schedules from seed 1300001, 1300054 delivers a flood's backlog of about 16,700 messages 54 ms late.
It is late at a069a57 too, has the form of [M12](bug-M12-backlog-not-oldest-first.md), and was not traced.

## The reorderings at a069a57

Each seed was traced in a build that logs every signature and delivery. The fixes were then applied to that commit.

| Seeds | Cause | State |
|---|---|---|
| 1100170, 1101002, 1101753, 1101974, 1102066, 1102884, 1103333, 1103409, 1105927, 820823, 940992, 941313; by its violation alone 1103729 | A repeated update is also out of order. The node had forgotten the first copy | [U7](bug-U7-update-identity.md#a-larger-memory); these pass |
| 1102723 | Gaps in the originals and their copies | [M52](bug-M52-gap-wait-ends-early.md), fixed |
| 1102199 | A chain of copies omitted an update | [R30](bug-R30-copies-omit-saved-update.md), fixed |
| 1101219 | An original was decided after a gap over its copy | [M53](bug-M53-original-decided-after-gap.md), open |
| 1103218 | The client retried 10 s after the delivery, at a node whose keys expire after 3 s. The promises make that a new update | The checker was wrong |
| 990657 | The simulated client ignored a failure after a rollback | [M43](bug-M43-simulated-client-ignores-failure.md) |
| 807416, at 7c0e4f0 | The log of 1 MiB, as 820353 | With only the minimum size of 2bbbfba applied, it passes |
| 812190, at 7c0e4f0 | The same, and [M22](bug-M22-merged-holdings-delay-gap.md) | The slowest delivery takes 201 s, 64 s with the minimum size, and 5.09 s with the fix of M22 applied to 2bbbfba. The last 0.09 s were not traced |
| 812268, at 7c0e4f0 | 0.36 s late after a restart loop of two nodes, like 820395. The cause was not isolated | It passes at 2bbbfba and since |

`known_issue_m10_some_schedules_repeat_an_update` is now `schedules_with_late_copies_keep_every_promise`.

## The series at 55ebb03

Of the first 2698 schedules that finished, from seed 1400000, one had a violation. In 1401368, every node repeated a retry that was signed again behind its lost original ([U45](bug-U45-retry-repeats-update.md)).
With only that fix applied, it passes. Its trace led to [U46](bug-U46-copy-of-retry-follows-its-original.md).

## The series at 5906165

Of the 10,000 schedules from seed 1500000, 8 had a violation. The last seven were traced at 309a6a6, which has the same engine, in a build that logs packets and stalls.
An earlier version of this table took the feature `fork` for a roster fork. It is a disk loss during a partition.

| Seed | Violation | Cause |
|---|---|---|
| 1502236 | 62 pending updates fail and stay undelivered | [U26](bug-U26-lost-message-fails-newer-update.md) |
| 1507010 | An update is never confirmed | U26: after a wipe and a power loss, a peer shows the sender a message of its lost disk |
| 1506122 | An update of an honest sender with an intact disk is marked `late` | [R39](bug-R39-partition-fails-reply.md) |
| 1509897 | A delivery is 0.20 s late | [M58](bug-M58-stale-frame-request-timeout.md) |
| 1504634 | 0.39 s late | [M59](bug-M59-recovery-repeats-confirmation.md) |
| 1505135 | 0.06 s late | [M60](bug-M60-checker-ignores-return-of-holder.md), a fault of the checker |
| 1500286, 1507090 | 1.35 s late at 94 nodes, and a delivery of 19 s at 110 | [M61](bug-M61-one-chain-per-query-round.md) |

Four `known_issue_*` tests named these seeds, so any change of timing could end their failure. Each traced cause now has a scripted test instead.

## The series at 11664bf

Of the 10,000 schedules from seed 1700000, all finished and 19 had a violation. The engine then got the fix of U68 and two accessors.

| Seeds | Violation | Cause |
|---|---|---|
| 1700011, 1700183, 1701611, 1702298, 1702650, 1704657, 1705114, 1706769, 1706936, 1707749 | An update is not confirmed | Probably the wait of [U59](bug-U59-single-report-after-roster-change.md): each has a disk loss or a restore and a lying member, passes at b441e3b and fails at 9a7436a. None was traced |
| 1700170 | Reordering | [M69](bug-M69-copy-of-pruned-update-follows-newer-one.md) |
| 1705516 | Reordering | [M72](bug-M72-clock-step-reorders-heads.md) |
| 1704718, 1705590 | Repeats and reordering | They have the form of [U7](bug-U7-update-identity.md), which was not confirmed |
| 1704876 | An update stays pending | [M73](bug-M73-echo-quorum-at-sender-stops-resending.md) |
| 1701342 | An update is not confirmed | [M71](bug-M71-simulated-client-repeats-refused-retry.md), a fault of the harness |
| 1700247 | A delivery takes 6.2 s | [M70](bug-M70-pull-timeout-outlasts-slow-link.md) |
| 1707817, 1701204 | A delivery is 1.9 s and 5.7 s late | Not traced. They take minutes of CPU time and have no test |

Release 0.5.0 passes the first 14 of these seeds and 1700247, and fails 1704876 and 1701342. Its own series had 8 violations, so the fix of U59 accounts for most of the increase.
That fix stays, because it replaces a wrong order by a wait.
