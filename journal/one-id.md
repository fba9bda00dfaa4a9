# One id per update: carriers and the fence

## Problem

Up to release 0.6.0, a sender signed its pending updates again after a roster change, and its history forked after a disk loss. Each receiver then inferred copies and order from
idempotency keys, timestamps and whatever it still retained. A design review assigned 36 of the 73 known issues to that. In recorded histories, all 110 roster changes under load gave
updates a second id. Fixing the cases one by one had tripled `publisher/`, and the entries for U13, U23, U45 and U60 show that no receiver rule can be right: equal inputs need opposite answers.

## Options

| Design | Result |
|---|---|
| Keep old slots open across a roster change | Needs quorums of both versions to intersect. A federation of 20 could not revoke anybody. |
| A handover by the old quorum | Forbids revoking dead members to regain a quorum. |
| Voters check each fence against their own locks | Had counterexamples for a fork within one roster, and for an honest sender that is blocked until its key is rotated. |
| **Sign once, carry the original in a new slot, and let the sender run Paxos** | Chosen. Receivers compare one integer, and voters hold no lock that can block an honest sender. |

The chosen rules came with an executable model of one sender, with full quorums at 4 to 10 members. [bounds.md](../docs/bounds.md#one-id-per-update) has the argument.

## What the implementation changed

### Replies wait for stability only across roster versions

The design made every reply wait until a quorum reports its links. Frames have no delivery reports, so that was a query. We expected a cache to hide it, since the workload's links are 5 s old on
average, and let each query also ask for the latest update of 63 other senders. That guess was wrong. About a tenth of the links are to an update that has only just been delivered, and a sender signs in order, so a hub
always has such a reply at the head of its queue.

50 simulated nodes, 2,000 updates/s for 12 s, `wan`, a fifth silent, seeds 1, 2 and 3:

| Variant | p50, ms | p99, ms | Modelled CPU per delivery, us |
|---|---|---|---|
| ddf6299 | 613, 590, 593 | 1,292, 773, 773 | 62.5, 61.6, 61.6 |
| A query for every link (f7e09ab) | 744, 716, 710 | 1,435, 1,070, 909 | 68.8, 67.4, 67.3 |
| A query only for links to older roster versions (0f5261c) | 608, 594, 596 | 1,161, 756, 757 | 63.0, 61.8, 61.7 |

Over seeds 11 to 26, with 8 s of load, the median p99 was 765 ms for ddf6299 and 783 ms for the new engine, and the means were 826 and 791 ms. Single seeds differ by up to 30% in either direction, so three runs cannot show 10%.

Delivery reports in the frames would not have helped much, and we did not build them. A report is a fourth round of votes, so by calculation it costs a fresh link 130 to 150 ms instead of about 200.

The query is unnecessary within a version. Any delivery there goes back to a quorum of commits, so as many honest members are *ready* as a query would show to have *delivered*, and ready votes outlive a roster change.
We added that property to a copy of the model: in 500,000 schedules with a Byzantine sender and arbitrary steps, 6,481 had a delivered slot with enough readies and too few reports. None of those was stranded by itself, and 6 were
behind a stranded ancestor. Slots with enough reports were stranded in 109 of 424,986. Without carried readies, 3,099 schedules fail, which also gives that older rule the failing mutation that it lacked.

What this gives up: from about 150 members, an old slot needs more readies than reports, and after a shrink to a tenth readies do not count at all. A reply that is signed in the fraction of a second
before such a step, to a sender that does not carry its update, can block its own sender for 10 minutes. That was outside the second precondition before too.

### A carrier of a pruned update blocked its sender

The first fault schedules found a flaw in the rules themselves. A paused sender's updates were delivered and pruned everywhere, and then the roster changed. On its return it carried them without renumbering. Voters
refuse such a carrier if they cannot compare the id, so the whole chain waited for the stall timeout of 60 s. The model counts that timeout as an acceptable outcome, so it had not shown.

Letting those voters echo would permit two ids under one `seq`. Instead, the sender now carries nothing until the deliveries of the old version are stable, and fences again if an overdue carrier's update becomes stable in another slot.

### The tip is the later of two updates

The design extends the highest proposal to its last recorded *descendant*, and keeps the own suffix if it *descends* from the tip. Both need ancestry, which pruning removes. A recorded update is decided, so it
lies on one sequence with the highest proposal, and comparing `origin_seq` suffices. The suffix is kept if the tip is known to this data directory and not above it. A copy of the model with both changes had no violation in
2,000,000 schedules each of `honest`, `closing` and `settled`, and 200,000 each of `gaps` and `excess_loss`.

### Voters store no proposal for an echo or a delivery

A signed header per sender would have to survive pruning: about 150 KB/s of extra writes at full size, or a window in which it is lost. A voter instead names its highest echo and its last deliveries, which
it has anyway, and the sender fetches what it has not delivered itself. Only `Prepare` and `Accept` are stored, in one entry per member.

### Giving up needs evidence

The design fails a sender's updates after a quorum has "voted" for 10 minutes without progress. Hostile members can claim to vote and complete the fence, so with 15% of the honest ones offline they could have failed every
sender's pending updates. The sender now also needs reports, from enough members to include an honest one, that a link or the `prior` is missing. Otherwise it waits.

### Smaller decisions

| Decision | Reason |
|---|---|
| Terms start at 2^31 | A gap has no header, so its `seq` must tell whether it covers carriers. Parity alone cannot, because incarnations of format 1 have either. |
| A carrier's header contains the original's header and signature | The rules need its links and `prior` without the payload, and one id covers everything, so no relay can swap the inner signature. |
| The header has a digest of the request | A client may cite an outbox id, which the header's links do not show. With the digest, a retry and its outbox id are recognized after any disk loss. That removed `unverifiable_retry` for 16 bytes. |
| The route is a signed hint of 2 bytes | A separately signed route would cost every relay a signature check outside the batch. |
| In a directory that has never fenced, a queued update is overtaken only by a *later* term or update of another one | Failing all of them would keep U35: wipe, queue, restart, and the update fails. At first we compared the clocks in every directory, and a test with a clock two hours behind then sent a stale update from a backup (U69). A directory that was in use now needs no clock. |
| A key can have two uses: a client's, and a later fetched one | After a restore, the fetched one is a client's too or a thief's. Choosing one by timestamps hid the other after a raised age limit (U31), so a lookup takes whichever matches. |
| An overdue sender repeats its `Prepare` to 16 members per second, not to all | In an overload every sender is overdue, and 3,000 of them would send 9 million requests. |
| A new key renumbers all that its old key has signed | At first it did so only on evidence or after a steep step. In 1 of about 4,500 schedules a rotated sender stayed cut off for 172 s, and its carrier then lacked two honest echoes until the stall timeout. Presumably those members had discarded their echo of the original, and could no longer compare its id. |
| An own update stays in the outbox until it is stable | The log may prune it earlier (R40). It costs a second write of the node's own payloads. |

## Exact rules

The [manual](../docs/protocol.md#the-sender) has the summary.

Terms start at 2^31, above the incarnations of message format 1.

| Phase | What the sender does | Until |
|---|---|---|
| Starting | Nothing. A process cannot tell a restart from a restore, so it never signs in an earlier term. | It has recovered its own messages, and a client publishes or a random delay of up to 20 ms per member has passed |
| Draining | Sends the slots of its previous term again, so a plain restart needs no carrier | The last one is stable, its roster version is old, or a voter proves a higher term |
| Preparing, Accepting | The [fence](../docs/protocol.md#the-fence) | A quorum has answered |
| Signing | Carries its unstable updates in order, saved ones too, and then signs originals. In each roster version it starts over from the last stable slot, after waiting about a second at most for the deliveries to become stable. | The index is exhausted, or a voter proves a higher term |
| Fenced | Nothing, because another process has completed a fence with this key | A restart |

A signed update cannot be skipped. So a reply stays `queued` until its links to other senders' updates of older roster versions are stable, and later updates wait behind it.
A link of the current version needs no query, because a quorum of that version was ready for it.

| While a quorum votes | The sender |
|---|---|
| A link is not stable for 60 s, and an honest member lacks it | Fails the reply, unsigned |
| A carrier is overdue, and its update has become stable in another slot | Fences, because members that have pruned the update do not echo the carrier |
| It has a new key | Renumbers the carriers of all that its old key has signed |
| No own update becomes stable for 60 s | Asks again what is stable, fences, and renumbers its carriers for the rest of the roster version |
| An honest member then lacks what the first unstable update depends on, or has only another id there | Signs no further update. After 20 s, if one is unsaved, it fences from the last stable update and gives up all later signed ones. [O2](bug-O2-sender-is-blocked.md) has the exception for saved ones, and lists every wait |

If every copy of a signed update is damaged, it fails with its signed successors, and a new fence restores those that peers hold. That needs the same key, so a carrier first waits up to 5 s for a member to serve the payload.

A queued update of an earlier process fails too, if the fence shows an unknown term or update that is later by the clock. That other data directory may be a copy of this one, and may have sent or deleted it.

The sender repeats its `Prepare` to members that have not answered, to added ones, to each that starts a new term and so may have lost its disk, and to 16 members per second while a slot is overdue. A new key ignores the proposals of the old one, and carries only what its data directory has signed or recorded.

### Carriers

| What the voter knows about the `origin_seq` | Echo if the `seq` is kept | Echo if it is renumbered |
|---|---|---|
| It has echoed or recorded another id | No | Only under a newer key |
| It may have forgotten an id: the index is pruned or in a gap, or it has discarded an echo or delivered a renumbered carrier at or above it | Only if it still has its echo of the unrecorded original, or the id ends a pruned chain | Yes |
| Nothing, or this id | Only if the roster versions *overlap* | Yes |

The first carrier of a chain follows a stable slot, which the voters may have pruned. It gets an echo once that slot is delivered, unless the voter retains another id
there. So it shows that an honest member has delivered the slot, but it decides no id there, and its delivery compares none.

A voter serves an original from a carrier or a record too. It never discards the unrecorded originals of its highest echo, or of a proposal that it has accepted.

### Progress

A sender cannot skip a signed update, so what a reply cites must be able to spread without its own sender. An update of the current roster version can: it had a quorum of
commits in that version, so it has the ready votes of [bound 3 across rosters](../docs/bounds.md#bound-3-across-rosters). An older one may be stranded already, so the reply waits until it is *stable*: `C` members of the sample report it.
The sender carries its own updates from the last stable one, so it depends on no old slot that may be stranded.
Revocations and disk losses can still remove the holders of a stable update. The sender then carries from further back, and 20 s later fails the updates that depend on a message that an honest member reports to lack.
A member that is recovering, following or cut off reports no lack. This step is the only one that assumes timing: a connected member that lacks a spreading message at that moment fails those updates too.
A report names an index and no id. So it does not show that a stranded update is missing if its Byzantine sender has got another id recorded at that `origin_seq`; see [Known issues](../README.md#known-issues).
