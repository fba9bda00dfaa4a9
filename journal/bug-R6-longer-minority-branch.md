# R6: A longer minority branch replaced the roster unnoticed

A tester of the operator's tools found it (model-labelled).

## How it showed

Two of seven nodes held a branch with one version more. The majority adopted it, and nobody reported a fork. A delivered record then named another member as its
sender, and the two nodes could not verify it and stayed `recovering`.

## Cause

A fork was detected only between equal version numbers. A node took any higher version at once, and replaced the older ones afterwards, without a look at its deliveries.

## Fix

A node fetches the whole other branch first, and switches only if each delivered chain keeps its sender's name and key. `roster apply` and a changed `roster_file` pass the same
check for the version that they bring. A higher version with another predecessor, or a lower one with another hash, now counts as a fork. After a switch the report lasts until a
version that was signed later than the node's first sight of the fork. Members on another branch do not count as answering.

A fork of an older version, or one that only retired authority keys have signed, needs `feedback_threshold` members that advertise another branch, and cannot be applied.
Otherwise one hostile member could raise the alarm at any time.

A second tester (model-labelled) bypassed the check with a `roster_file` two versions above the fork. Every replacement of a held version now passes it, and a refused one is reported
as a fork (`later_roster_file_of_another_branch_replaces_only_versions_that_agree_with_the_deliveries`).

## Tests

`longer_branch_that_contradicts_a_delivery_is_reported_and_refused`, `discarded_branch_is_reported_until_a_later_version` and
`retired_authority_alone_neither_raises_a_fork_nor_replaces_the_roster`. `higher_version_replaces_a_branch_of_any_length_and_survives_a_restart` expected no report, and now expects one.
The original case continued the minority's branch at the majority, which is now refused. Its replacement continues the majority's, and also asserts the report at all seven nodes.

## Cost

If both sides have delivered messages that the other branch contradicts, one side must empty its data directories. The report after a switch does not survive a restart; the log has it.
