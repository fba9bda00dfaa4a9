# N7: The operator's checks missed faults

A tester of the operator's tools, and one of the storage layer, found it (model-labelled).

## How it showed

`storage verify` ignored `outbox/`. The documented `cp -a` nested a second backup in the first. `config check` accepted a missing `ca_file`. An unclosed quote dropped the later rows of a CSV file. Pending updates of 30% of the size limit exceeded it.

## Cause

Each check left out that input. The CSV reader continues a quoted cell to the next quote or the end of the file. Exempt data raised the limit to twice its size, in which a pending update's second copy counted again.

## Fix

`storage verify` reads the outbox, and `config check` the `ca_file`. The documented backup goes to a new directory. A cell that holds a public key after a line break is refused; counting quotes would miss one that a later row closes. A second copy counts once toward the limit.

## Test

`import_refuses_an_unclosed_quote_and_accepts_a_note_of_several_lines`, `pending_updates_under_a_third_of_the_limit_do_not_raise_it`, the TLS test of the API, and the outbox's end-to-end tests.

## Cost

A note of several lines cannot hold a public key after its first line.

A later tester (model-labelled) merged two rows with an unclosed quote in a name, because the check skipped a cell's first line. It now refuses a public key anywhere in a cell of several lines.
