# M2: A damaged record was read as a gap while its holder was offline

A review of the journal found it, and testers of storage and of recorded histories reproduced it (model-labelled).

## How it showed

After one flipped bit, a stream passed a saved record as a gap after 60 s. The only holder returned later, behind the client's cursor.

## Cause

A timeout marked the record as unrepairable.

## Fix

`repair/damage.rs` records which members have refused the message, and marks it only when all have. Until then a stream reports lag, or ends with `damaged`, so that a client fails over.

## Test

`damaged_message_becomes_a_gap_only_when_every_member_has_answered`.

## Cost

If nobody serves the message and one member is offline or silent, reads at this node stop at the record until that member answers or is revoked, or the record is pruned.
