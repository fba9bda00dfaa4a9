# N9: `storage verify` passed a truncated backup

A tester of the operator's tools found it (model-labelled).

## How it showed

A copy of a stopped node's directory lacked half of its newest segment. The check found no problem, and the restored node lacked a pending update.

## Cause

Nothing recorded the newest segment's length.

## Fix

A clean shutdown creates an empty file that is named after the log's end, and `storage verify` reports a log that ends earlier. The next start removes it.

## Test

`verify_reports_a_truncated_copy_of_a_closed_log`.

## Cost

One more file. A copy that lacks it too, or one of a running or crashed node, still looks like an older backup.
