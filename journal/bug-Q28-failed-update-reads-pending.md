# Q28: `get` and `verify` reported a failed update as pending

**Found by** a tester of the clients (model-labelled), on real processes.

**Cause.** The Rust client took every 202 for `Error::Pending`, which is transient, without reading the receipt.

**Fix.** A receipt with an error gives `Error::Failed` with that cause.

**Test.** `update_that_cannot_be_sent_says_so_and_blocks_no_other`.

**Cost.** A new variant of `Error`.
