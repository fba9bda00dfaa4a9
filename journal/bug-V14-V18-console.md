# V14 to V18: the console hid messages, lost a copy, and was hard to use by keyboard

**Found by** a tester of the console (model-labelled), on real processes. Each fix has a browser test that fails on release 0.6.0.

## V14: a search missed a match that arrived during an outage

A poll read the newest 500 records and left an omission for the rest. Without a match between them, that omission merged with the one for older
history, which has no warning. Now the two kinds stay apart, and one function searches a range for the first page, a poll and a button alike.
It stops at 16 MiB, and the omission says which arrival time it has reached.

## V15: signing out discarded the only copy of an update

The confirmation looked only at the draft. It now counts unconfirmed updates too. Closing the tab has the same effect, so the browser asks if the page holds
a draft or an update that the node lacks.

## V16: after a rebuild, the latest messages were at rows 613 to 1,876

A node that catches up appends one sender's chain after another, so the end of its log is not the present. The same holds after any long outage, and
when one sender's long backlog arrives. Only the last option was built.

| Option | Why not |
|---|---|
| Always sort the history by time of writing | The update of a crew that was cut off for an hour, or whose clock is slow, would be an hour down the list after a reload. Paging by time also needs a second stream for timestamps in the future. |
| Sort only what was written before the log's first record | It misses an outage without a disk loss, and retention moves that record. |
| Sort if most of the last arrivals are marked as delayed | After a quick rebuild, the last chain can be less than 5 s old, while later messages are hundreds of rows down. |
| Find the 100 latest messages, and list them first unless most are prompt and on the last page | Chosen. One delayed message stays on top, and a catch-up does not. |

The page finds them with `since`, which the log indexes, and raises that bound after each response. In an ordered log that is one request without payloads.
The key is the earlier of `timestamp` and `delivered_at`, raised to that of a message's dependencies, so no clock pins a message or reverses a reply.
The rows keep their order of arrival in memory, because omissions are bounded by cursors; only the display differs, until the list is first trimmed.

**Limits.** Below those 100, the order is that of arrival, and a row says so. A page that was open before the outage also adds messages in order of arrival, with their "Delayed" marks.

## V17: a search missed words that a row shows

Labels matched only as whole strings such as `image/png`, and a term kept its punctuation. Labels are now split into words, with the file extension and the
row's description of a file. `text/plain` is not split, because "flood plain" would match most rows. Substrings of labels were rejected for the same reason.

## V18: 4,001 tab stops, lost focus and a large banner

Many places remove, hide or disable a control that can have the focus, so one observer restores it instead of a call in each. It picks the control with the same
label in the replacement, or else the container, and never another button, which the next key would press. Only one row of a list has tab stops.
The banner has two sentences, and the operator's details behind a disclosure.
