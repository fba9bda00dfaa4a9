# A6: valid alerts were ignored, garbled or refused

## Found by

A tester of the formats (model-labelled).

## Symptom, cause and fix

| Symptom | Cause | Fix |
|---|---|---|
| `derive=true` did nothing for `application/xml` or Python's default type | Only the command recognized an alert | The node does, and signs the specific type. Attributes alone would leave it out of the alert feed and of type filters |
| UTF-16 without a byte order mark was plain XML | The declaration was read as ASCII | The first four bytes select the encoding |
| An EDXL envelope, or an alert without its namespace, missed the state | Neither is interpreted | A warning names the cause |
| An empty `.xml` was published | Nothing validated it | 422 |
| A Python `str` was garbled | Its declaration named the encoding of its file | The type gets `charset=utf-8`, only in that case, because programs compare types |
| The hour 24, the last day of 9999 and `expires` with a space were refused | The time library's range; every space became `+` | The parsers of time accept them |
| One empty element refused a file | It was checked as a value | An optional one is absent, and a rating is `Unknown` |

Of 38 CAP files in the test data of `google/cap-library`, `oasiscap`, `pyoasiscap` and `IBM/cap`, 31 get attributes and four are CAP 1.0. Three are deliberately invalid and stay refused: without `<scope>`, with a DTD, and with a malformed polygon.
The tester's 84 files were not available, so its 15 refusals are not rechecked.

## Test

`detection.rs` and `alerts.rs` in `crates/nuhaven-formats/tests/formats`, `documents.rs` of the end-to-end tests, and `test_text_that_names_another_encoding_arrives_unchanged`.

## Cost

With `derive=true`, a stated generic type is replaced. A retry across the upgrade of such a request, or of a map whose `bbox` has changed, gets `key_reused` and publishes nothing.
