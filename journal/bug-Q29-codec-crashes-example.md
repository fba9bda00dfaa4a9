# Q29: one message crashed the Python subscriber at every start

**Found by** a tester of the clients (model-labelled), on real processes.

**Cause.** The sender chooses the charset, and Python's decoder for `iso-2022-jp-2` raises `RuntimeError` for some bytes.

**Fix.** Such a payload is printed as bytes, like other undecodable ones.

**Test.** `python_subscriber_prints_messages_with_any_content_type_and_characters`.

**Cost.** None.
