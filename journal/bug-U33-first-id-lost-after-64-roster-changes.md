# U33: the first id of an update stops working after 64 roster changes

**Found by** a tester of the operator's tools (model-labelled), on real processes.

**Symptom.** An update was pending during 70 roster changes. The id of its 202 then gave 404.

**Cause.** `get_current_id` followed at most 64 replacements, to end the cycle of two copies that replace each other.

**Fix.** It stops at an id that it has visited.

**Test.** `first_id_leads_to_an_update_that_was_signed_a_hundred_times` failed before the fix.

**Cost.** Such a lookup reads the key files once for each time that the update was signed.
