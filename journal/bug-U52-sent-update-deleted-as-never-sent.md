# U52: after a restore, a deletion said that a saved update was never sent

**Found by** a tester of the operator's tools (model-labelled), on real processes. Releases 0.4.0 and 0.5.0 have it.

**Symptom.** A backup had a queued update, which was saved afterwards. Its key expired and was used for other content. After the restore, the update failed with `key_reused`, and a deletion got 204.

**Cause.** The node finds only a key's latest use, and the signer reported that conflict before it considered that the file is a copy. A deletion trusted any error of a copied file.

**Fix.** An update of unknown history fails with `outcome_unknown` if the other use is later, and the deletion of a copied file never gets 204.

**A regression.** The first version did so for an earlier use too. A tester of this fix (model-labelled) showed that the entry then lost its conflict: it read `saved`, or a retry of the earlier update removed it.
`restored_update_stays_failed_if_an_earlier_update_has_its_key` covers that.

**Test.** `restored_update_whose_key_was_used_again_is_not_reported_as_never_sent`.

**Cost.** The order of the two uses relies on their timestamps.
