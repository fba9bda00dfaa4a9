# Q30: `--until 23:59:59` meant "older than a day"

**Found by** a tester of the clients (model-labelled), on real processes.

**Cause.** The parser of ages also accepts `HH:MM:SS`.

**Fix.** An age with a colon is refused, with the message that names both valid forms.

**Test.** `filters_pages_and_replies_select_exactly_the_matching_records`.

**Cost.** An age such as `01:30:00` must be written `90m`.
