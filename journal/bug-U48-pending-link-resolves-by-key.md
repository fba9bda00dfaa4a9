# U48: a pending reply was taken for a lost reply to other content

**Found by** a developer (model-labelled), by reading. Shown in the simulator, not on real processes.

**Symptom.** A sender lost its disk with an update and a thread of replies. A client used the same keys again, with another text in the first update. When the lost thread was delivered,
the pending replies counted as saved, although they cite something else.

**Cause.** `resolve_links` replaced a link to a pending message by the saved message with its idempotency key, whatever its content.

**Fix.** The saved key must have the pending message's timestamp, which shows one request, or its content key. That comparison resolves the pending message's own links in turn, without recursion and once each.

**Rejected, on paper.** Always comparing the content reads a whole thread for each of its copies. So the holder of a stolen signing key can still make a link resolve to its message, by copying the key and the timestamp.

**Tests.** `pending_reply_is_not_taken_for_a_lost_reply_to_other_content` failed before the fix. `pending_retries_of_a_lost_thread_are_saved` covers equal content.

**Cost.** While the originals of a thread of pending retries are delivered, resolving a link takes one key lookup for each earlier reply. That was not measured.
