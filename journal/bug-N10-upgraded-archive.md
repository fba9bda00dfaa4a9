# N10: One lost sector stopped an upgraded node

A tester of the operator's tools found it (model-labelled).

## How it showed

After an upgrade from 0.1.0, a zeroed first sector of `permanent.archive` prevented the start, although all old segments were pruned.

## Cause

Format 1 keeps both copies of a small block in one sector, and the archive is never pruned.

## Fix

A start that reads such blocks writes their records again with the next segment, whose checkpoint skips the old ones. A first version appended in place, and failed the test of power losses during an upgrade: that rewrites the old last sector. The file is now padded to a whole sector through a rename first.

## Test

`upgraded_archive_survives_the_loss_of_any_sector`.

## Cost

The archive's old part is stored twice, and log format 3 has one more field.
