# R27 (a stated limit): a refused roster spreads from a member that starts with it

**Found by** a tester of the roster and storage fixes (model-labelled), on real processes. Release 0.3.0 has it too.

**Symptom.** `apply` refused a version for its growth. That version also rotated the key of a listed member, which then started with its new key and that version.
The founder adopted the version within 20 s, so the growth check did not hold. The member was started before `apply` had succeeded, against the manual. No history was lost in these runs.
A listed member that keeps its key spreads such a `roster_file` too. The static growth limit still holds, because `sign` checks it.

**Cause.** The rotated member's rejection of the founder's handshake introduces its newer version and key, and the founder fetches the roster from it. The other member has ordinary sessions.
Neither path has `can_send_invitations` or `check_step`.

**A fix that was undone.** In 9be3b9f, a rejection named the key only if `can_send_invitations` held. That passed the first test. A tester of the fix (model-labelled) then grew a
federation from one member to six, stopped two, and rotated the other four keys. All six stayed `recovering` for good: the rotated members had no proof that their keys were in force, and the
rejection was the stale members' only way to the roster. Judging only the steps after the last version with a delivery would narrow that, but not close it for an idle or wiped federation.
A stopped federation is worse than a skipped readiness check.

A receiver cannot apply that check, since a stale node must adopt versions that are in force whoever is ready. A sender that withholds its `roster_file` until a peer has it would
close the documented way out of `cannot spread`.

**Why no fix exists without a handover**, by reasoning. Version 3 lists members 0 to 2, and version 4 adds member 3. `apply` at member 0 refuses version 4, since the others have not started. Member 0 is then cut off.

| Run | Meanwhile | Then |
|---|---|---|
| 1 | Nothing | Members 1 and 3 start with version 4 and no data |
| 2 | Members 1 and 2 become `ready`, and `apply` accepts version 4 there. Member 2 is destroyed, and member 1 loses its disk | The same |

The three running nodes have the same files and get the same packets in both runs, even if member 0 remembers its refusal. In run 2, version 4 is in force, and has a quorum only if member 0 adopts it.
So a rule that keeps version 4 out in run 1 stops the federation in run 2, as the undone fix did. Only a certificate of the old quorum inside the roster file would differ, and requiring one would forbid replacing dead members.

**Decision.** The check stays, because it stops the usual mistake. The manual and the refusal call it advisory, and say how a refused version takes effect. The refusal no longer claims that no node holds it.

**Tests.** `member_with_a_rotated_key_spreads_a_version_that_apply_has_refused_as_unready` and its twin for an accepted key check that text, and that the nodes adopt the version, as run 2 requires.
