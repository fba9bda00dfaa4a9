# N18: a node accepted another member's data directory

**Found by** a tester of the operator's tools (model-labelled), on real processes.

**Symptom.** Started on a copy of a peer's directory, a node answered 201 with that peer's message for an update with the same key and content, and never sent its own.

**Cause.** Nothing recorded whose votes, keys and pending updates a directory holds.

**Fix.** The first start creates an empty `ID.member-id` there, and a start as another member is refused. A copy taken before this release lacks that file, and the first member to start on it becomes its owner. The first version stored the id as content, and a tester (model-labelled) prevented the start by zeroing its sector.

**Test.** `data_directory_of_another_member_is_refused_and_kept`.

**Cost.** One file. A node that is enrolled again under a new member id needs an empty directory.
