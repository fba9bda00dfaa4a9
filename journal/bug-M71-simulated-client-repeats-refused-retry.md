# M71 (open): the simulated client repeats a refused retry

**Found by** fault schedule 1701342 at 11664bf, and traced by a developer (model-labelled). Release 0.5.0 reports the same violation. The fault is in the harness.

**Symptom.** The checker reported an update as never confirmed. All four nodes had delivered it once.

**Cause.** The sender had a slow disk, and lost power before it confirmed the update. The client retried after the key had expired, and after the sender's clock had stepped back by 17 minutes.
The node refused with `KeyRemembered`, the documented `key_reused` of [the API](../docs/api.md). The simulated client takes that for a temporary error, and repeats the request until the run ends.

**Not fixed.** The client would have to accept this refusal if its key has expired, and check that the named message carries its update. It was left unchanged, because it errs on the strict side.

**Test.** `known_issue_m71_simulated_client_repeats_a_refused_retry` runs the seed, so a change of timing can end its failure.
