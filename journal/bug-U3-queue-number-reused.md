# U3: one failed sync of the outbox directory reused a queue number

**Found by** the testers of the storage layer and of the clients (model-labelled).

**Symptom.** After one failed `fsync` of `outbox/`, a later confirmed update was hidden or sent out of order, and deleted updates were sent.

**Cause.** The file was renamed but not indexed, and the node went on writing. Two files then had one number or one key.

**Fix.** Any failed change of the directory is a storage failure, so memory and disk cannot diverge further. A start syncs the directory before it
reports its content. Directories of release 0.2.0 may already have such files: the index is keyed by number and key, and of two files with one key the
later one, which is the confirmed one, stays.

**Tests.** `failed_write_in_the_outbox_is_a_storage_failure`, `error_at_each_outbox_operation`, `data_directory_of_release_0_2_0_opens_whole`.
The original scripts need the node to accept updates after the failed sync. Their replacement restarts it.

**Cost.** One failed write, also for lack of a file descriptor, takes the node off the network until it restarts. A start fails if it cannot write
to an existing `outbox/`.
