# R27 (partly open): a refused roster spreads through a member whose key it rotates

**Found by** a tester of the roster and storage fixes (model-labelled), on real processes. Release 0.3.0 has it too.

**Symptom.** `apply` refused a version for its growth. That version also rotated the key of a listed member, which then started with its new key and that version.
The founder adopted the version within 20 s, so the growth check did not hold. The member was started before `apply` had succeeded, against the manual. No history was lost in these runs.

**Cause.** The member's rejection of the founder's handshake introduces its newer version and key, and the founder fetches the roster from it. That path has neither
`can_send_invitations` nor `check_step`.

**Fix.** A rejection names the key only if `can_send_invitations` holds. It still names the version, which a member with a newer roster needs to invite this one.

**Test.** `member_with_a_rotated_key_does_not_spread_a_refused_version`, which was the expected failure. The simulator now sets `sends_invitations`, as the daemon does.

**Cost.** A stale node cannot fetch the roster from a rotated member that has itself no proof that its key is in force.

**Open.** A member whose key the nodes accept spreads any signed `roster_file` in its ordinary sessions
(`known_issue_r27_member_with_an_accepted_key_spreads_a_refused_roster_file`). Two changes were considered, and neither was built. A receiver cannot apply the readiness check, since
a stale node must adopt versions that are in force whoever is ready. A sender that withholds its `roster_file` until a peer has it would close the documented way
out of `cannot spread`. The static growth limit still holds, because `sign` checks it.
