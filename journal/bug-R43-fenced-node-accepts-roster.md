# R43: `roster apply` succeeded at a fenced node

**Found by** a tester of the operator's tools (model-labelled), on real processes. A second host ran with a member's key, and the authority applied the revocation at the first. The command succeeded, and the second host kept publishing.

**Cause.** A fenced node sends nothing, so that it disturbs no session of the later host. The check for [a roster that cannot spread](bug-R11-applied-roster-never-spreads.md) asked only whether the peers accept the key.

**Fix.** That check refuses at a fenced node too, and says to use another member.

**Test.** `earlier_of_two_hosts_with_one_key_is_fenced_and_does_not_displace_the_later_one` applies the revocation, and fails without the fix.
