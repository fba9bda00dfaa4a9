# Log format 6: carriers, the outbox, and no memory of copies

## Problem

With one id per update, the log must find a record by an original that a carrier has delivered, store slots that yield no record, and hold the outbox. It no longer needs to recognize copies of pruned updates,
which took a ranked cache, a scan of headers before each pruning, and about 650 lines. That scan and cache were the causes of N33 and M35.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Earlier formats | `legacy.rs` decodes them into the present types, and skips what they remember about copies. | One record type for all formats, which would keep the deleted types in every match. |
| A carrier's entry has up to 178 bytes, and a table page held 7 entries of 145 | A segment with a carrier has 5 per page. | 5 everywhere costs 58 bytes per record. |
| Index keys of a carrier | Its slot, and its original's slot and id. | Its own id too. A run is sized for three keys per entry, and more make lookups scan. |
| The outbox's payloads | Stored like undelivered messages, so relocation and snapshots apply unchanged. | A second mechanism for each. |
| The outbox's state | In the records, which are stored twice, and in the snapshot once checkpoints would repeat much of it. | Two copies among the messages, which need up to 4 KiB of padding in each sync. |

## Bugs that tests found

- The upgrade wrote the journal's old records to their segment under the new version, so the second start failed. Formats 2 to 5 had only appended record kinds, which had hidden that.
  It passed until the first kind moved. The tail now keeps its segment's version.
- The model test found that a link to a carrier's slot matched that carrier's original, and that a background read missed an update whose carrier's delivery was not durable yet.
