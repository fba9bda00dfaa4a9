# U19: a recovering node briefly did not find its pending update

**Found by** `error_at_each_log_operation`, which failed now and then on a loaded machine.

**Symptom.** After a restart, `/v1/outbox/{id}` gave 503 for an update that read `pending` just before and `saved` just after.

**Cause.** A recovering node hid its own deliveries until they were durable, because it may have confirmed them before a disk loss. That included the updates that had been in its outbox.

**Fix.** Those stay `pending` until their delivery is durable, as at a ready node.

**Test.** `recovering_sender_finds_its_pending_update_until_the_delivery_is_durable`.

**Cost.** None.
