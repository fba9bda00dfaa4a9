# V5: the search missed words that were visibly there

## Found by

A tester of the console (model-labelled), in Chromium on six nodes.

## Symptom

`Mary's` did not find `Mary’s`. Nor did a quoted phrase, a short id, escaped text, or a CAP file in ISO-8859-1 match.

## Cause

The search compared punctuation literally, and read only the payload, decoded by its content type alone.

## Fix

Quotation marks are ignored and dashes are equal. The search also reads the text without JSON escapes (`JSON.parse`) and character
references (`DOMParser`), and matches whole words of the row's labels. `TextDecoder` gets its encoding from a byte order mark or an XML
declaration too, for display as well.

Payloads are not parsed as XML, which fails on malformed files and expands a hostile member's entities. A Trusted Types policy escapes
every `<`, so the HTML parser only decodes references.

## Test

In `crates/nuhaven-node/console/tests`, `search.test.js`.

## Cost

A payload with escapes is normalized twice. The content security policy allows one named Trusted Types policy for this.
