# R27 (open): a refused roster spreads through a member whose key it rotates

**Found by** a tester of the roster and storage fixes (model-labelled), on real processes. Release 0.3.0 has it too.

**Symptom.** `apply` refused a version for its growth. That version also rotated the key of a listed member, which then started with its new key and that version.
The founder adopted the version within 20 s, so the growth check did not hold. The member was started before `apply` had succeeded, against the manual. No history was lost in these runs.

**Cause.** The member's rejection of the founder's handshake introduces its newer version and key, and the founder fetches the roster from it. That path has neither
`can_send_invitations` nor `check_step`.

**Possible fix**, not tried. Introduce a newer version in a rejection only if `can_send_invitations` holds.

**Test.** `known_issue_r27_member_with_a_rotated_key_spreads_a_refused_version`.
