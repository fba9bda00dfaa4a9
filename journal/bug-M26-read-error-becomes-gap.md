# M26: read errors of 3 s became gaps

**Found by** a tester of the storage layer (model-labelled), on real processes. It is a regression of the fix of M2.

**Symptom.** The only node that retained old history got `EIO` for 3 s, and a client read 87 of 170 intact records as gaps.

**Cause.** A failed read counted as damage, and all peers answered at once that they lacked the messages.

**Fix.** A gap needs bytes that were read and are wrong, or a file that ends early. A successful read clears the damage. A timeout for read errors was rejected: a storage outage can outlast any.

**Test.** `read_error_is_never_a_gap`.

**Cost.** Reads stop at a permanently unreadable sector whose message no peer has, until it is pruned or the operator copies the file with zeros in its place.
