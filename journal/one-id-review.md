# Review of carriers and the fence

This review is model-labelled. Its author had written none of the design or the code. It read the argument in [bounds.md](../docs/bounds.md#one-id-per-update) and the engine's
publisher, fence, stability and broadcast rules, and tried each suspicion as a simulator script. The scripts are `hostile_carriers.rs` and `fence_witnesses.rs` among the regression tests.

## Confirmed and fixed

Each script failed before its fix. The random fault schedules had found none of these.

| Result | Cause | Fix |
|---|---|---|
| **Two ids under one `seq`**, at 11 members | A voter echoed any carrier of a recorded update. A rotated key got a second id recorded in a renumbered carrier, and then carried it again under the first one's `seq`. A node that missed the former showed the latter. | A renumbered delivery raises the echo floor, which now applies to recorded updates too. |
| **A saved update was delivered twice**, inside the preconditions and without a hostile member | Catching up restores no promise of a term without messages. Six of ten voters lost their disks in turn, and then the sender. Its next term was lower, so a dead echo outranked the saved retry. | A sender repeats its `Prepare` to a member that starts a new term. By calculation, that adds half as many requests to a cold start, and one per member to a restart. |
| **Two of nine honest nodes never delivered a message** | After a gap over carriers, any lower `seq` counted as recorded, also an invented one. Seven members had that gap, so one hostile link was decided, and the others waited for it. Each such link also added a permanent chain. | Such a link needs echoes from members that have recorded it, and stability reports ignore that gap. A node skips an invented `prior`. |
| **A sender stayed in its `Accept`** | Voters pulled its saved updates, which its log had pruned. Only the carriers read the outbox. | The outbox serves such pulls. |
| **A signed reply failed although its link was not lost** | Two liars and one member that was cut off were enough reports of a missing link. | A member that may be behind reports no lack. |
| **A panic** in `sign_original` | A gap over a stolen key's higher term arrived during the `Prepare`, so `prev` was above the new slot. | A gap proves a term as a message does. |
| 46 MB of pulls in 10 s to one hostile voter | Each small reply with an invented slot caused a pull of 256 targets, free of charge. | The pull is charged to that voter. |

For the invented `seq`, the exact remedy is to learn the recorded ends from the sample together with the gap. That would delete the guess and the fourth precondition, and needs a new kind of report.
The present fix has a price: a reply to a carried update fails if too many members know it only through such a gap.

## Confirmed and open

A reply can block its sender for good. It cites an update that revocations have left at that node alone, and whose Byzantine sender has got another id recorded at that `origin_seq`. Stability reports name only
indexes, so the link looks stable and never looks lost. This is outside the second and third preconditions, which promise a failure after 10 minutes. The remedy is an id in the query, and a lookup at the responder.

## Errors in the argument

- A fence quorum has `q - b` honest members, not `h - o`. The conclusion held.
- The bound on disk losses covered two fence quorums, but the witness must come from the echoes of a decided slot, and samples guarantee only `m + 1` of those. At 20 members that leaves 2 losses instead of 3,
  and at 3,000 it leaves 315 instead of 599. The model could not show it, because the two are equal at 10 members. No script has a schedule in between; it needs an adversary that uses the samples.
- A recovery need not record a stable tip: among 10 members, its quorum may contain one holder. The step holds for another reason.
- The overlap of echo majorities assumes that no member turns Byzantine between the two versions.

## Refuted

- Invented slots could have evicted the sender's expectation of a real proposal. Expectations are per source, and the script passes.
- We expected the false reports to fail any stalled update. Carrying from further back protects a `prior`; only a link failed.
- The lost promise did no harm if the first message was overdue before the disk loss, because the sender then repeats its `Prepare` anyway.
- By reading: a crash between any two records of an adoption, a replay of old requests by a voter, an original that follows an echoed carrier of its `origin_seq`, and malformed headers.

## Four further suspicions

A second model-labelled review wrote a script for each, in `fence_witnesses.rs` and `format_1.rs`. Three were real, and their scripts failed before the fix.

| Suspicion | Result | Fix |
|---|---|---|
| The sender keeps its own later updates if the tip is a *failed* update of its outbox | **A forked chain.** A directory fails X for Z of a second directory. A backup of the first gets the voters ready for X. The first returns, names X in its `Accept`, and carries Z, so both are delivered. The code had compared only their `origin_seq` | The outbox keeps its updates only if they descend from the tip |
| A reply lists at most 16 delivered chains of one term, and omits the latest | **An update was delivered twice**, after 18 roster versions with only carriers and one disk loss. Two members denied their votes, which left two witnesses | A sender fences before the 16th chain of carriers in a term, so a reply is always complete |
| Releases up to 0.6.0 discarded echoes without a floor | **Two ids under one `seq`.** Format 1 is always renumbered, but the sender can sign format 2 with that `seq`, and carry it. The script writes the logs that those discards leave; it does not run the old release | The first start on an old log sets each sender's floor above the earlier roster versions and its last chain |
| An own proposal whose update is damaged outranks the voters' lower ones before its `Accept` | Refuted. A proposal needs only the header. Only a carrier reads the payload, after the `Accept`, and the next fence restores it from the voters. If both copies of the header are damaged, the log refuses to open | None |

Options that lost:

- Listing the 16 latest chains. A later chain can end at an earlier update, so no fixed choice is right, and a voter may have pruned the headers that would rank them.
- Renumbering every original with an incarnation below `MIN_TERM`. A Byzantine sender could use any incarnation under the old releases; the script has both.

Wrong guesses:

- The script for the long reply passed at first. A recovering sender also fetches what single members have delivered, and then is its own witness. Only a delay of that fetch exposed the bug.
- The script for damage passed at first because it flipped no bit: small payloads are still in the journal. It now asserts the damage.
- Members with `drop-all` or `drop-some` cast no votes. `drop-late` does, until a third of the duration.

## Not examined

Checkpoints and released clients, the store, the import of old outboxes, idempotency keys beyond a reading, roster forks, costs, and real processes. No script has more than 20 members.
