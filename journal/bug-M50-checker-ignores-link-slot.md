# M50: The checker missed a dependency on a gap

Fault schedule 1101708 showed it at a069a57, and a developer traced it (model-labelled). The product behaved as documented.

## How it showed

A wiped node searched for pruned history while one member was partitioned. The checker reported one Byzantine message as 0.3 s late there.

## Cause

That message cited a slot of the searched history with a false id. The other members had pruned the slot, so they delivered it with an unverified link.
A link makes its message wait for the slot, so the searching node delivered it in the same batch as its gap. The checker exempts the descendants of a gap until the search can end,
but followed links only by id.

## Fix

In the simulator, the checker also follows the slots of links. Runs on real processes have only the ids, and are checked as before.

## Test

`link_with_a_false_id_depends_on_its_slot_and_on_no_other`.

## Cost

A message with a false link into a gap now has the same deadline as one with a true link.
