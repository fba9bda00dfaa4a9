# A16: an expired `<info>` was printed first, without a mark

**Found by** a tester of the clients (model-labelled). `nuhaven state` and the console's message view showed an expired "Leave now" above the live "Shelter in place".

**Cause.** Only the feeds read each block's `<expires>`.

**Fix.** Both views put expired blocks last, and say when they expired.

**Tests.** `expired_block_of_an_alert_is_marked_and_follows_the_live_ones`, and the console's "marks an expired block in the history, after the live one".
