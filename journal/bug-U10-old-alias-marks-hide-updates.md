# U10: an alias mark of release 0.1.0 hid an update

**Found by** testers of the operator's tools and of the clients (model-labelled), independently, on real processes.

**Symptom.** After an upgrade, streams omitted a retained update once an earlier one with its key was pruned, and its replies were listed under that earlier one.

**Cause.** Log format 1 sets `duplicate_of` for an equal key alone. Streams compared the content only while the original was retained, and `/replies` never did.

**Fix.** With a pruned original, the mark counts only if its log format compared the whole update: format 3, or format 2 for a message without links to its own sender. `/replies` uses the same check.

**Tests.** `replies_to_another_update_with_the_same_key_are_not_listed` and `delivery_keeps_the_format_version_of_its_segment`.

**Cost.** A true alias of those formats whose original is pruned is now a record with `duplicate_of`. A marked repeat is better than a hidden update.
