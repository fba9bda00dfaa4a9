# E6: A batch waited up to 70 minutes on a stalled connection

**Found by** a tester of release 0.9.0 (model-labelled), with a proxy that never answers one request.

**Cause.** Buffers hide the progress of an upload, so a request got the time that its size takes at 32 kbit/s, as long as a second connection answered.

**Fix.** Any request gets that time only for 96 KiB, which is 24 s, beside its timeout and 10 s, from the last time that its connection took a part of the body. A larger one that exceeds this is sent again at once in parts of 96 KiB, which double while they take under half of that time. The client remembers the size.

| Rejected | Why |
|---|---|
| Starting small | A node that answers `pending` after its timeout looks like a slow link, and each call pays for the growth |
| Only watching the body being read | A local proxy or tunnel takes megabytes at once |
| A probe for the batch's keys | The API has none, and a buffering proxy shows the node nothing |

**A regression.** The first version counted from the request's start, so below 3 Mbit/s a first full batch was sent again: 93 s instead of 48 s for 1.4 MB at 256 kbit/s. `batch_whose_upload_progresses_is_sent_once` shows it.

**Cost.** Behind a proxy or tunnel that buffers more than its link sends in that time, a client's first full batch still loses 44 s once.

**Test.** `batch_whose_connection_stalls_continues_in_smaller_requests`. The tester's case ends after 37 s.
