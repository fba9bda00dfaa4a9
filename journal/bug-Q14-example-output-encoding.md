# Q14: one non-ASCII message stopped the Python subscriber

**Found by** a tester of the clients (model-labelled).

**Symptom.** With the output encoding cp1252, `examples/subscribe.py` raised `UnicodeEncodeError` on every run.

**Cause.** `print` encodes strictly.

**Fix.** Standard output escapes the characters that its encoding lacks.

**Test.** `python_subscriber_prints_messages_with_any_content_type_and_characters`.

**Cost.** None.
