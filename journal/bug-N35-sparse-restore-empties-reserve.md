# N35: A sparse restore left `space.reserve` without disk blocks

A tester of the storage layer suspected it (model-labelled).

## How it showed

After a restore with `cp --sparse=always`, a start and 50 updates, the reserve had a size of 633,885 bytes and no blocks. Releasing it on a full disk would have freed nothing.

## Cause

`fallocate` leaves zeros, which a sparse copy turns into a hole. A start took the file's length for its size, and allocated again only when the reserve had to grow.

## Fix

Only allocated bytes count as the size of the reserve, so the start extends it as it does a missing one. The same restore now gives 679,936 allocated bytes.

## Test

`start_allocates_the_reserve_of_a_sparse_copy`, which failed without the fix.

## Cost

None measured. A file system that compresses or does not preallocate still reserves nothing, and the node repeats the allocation at each start.
