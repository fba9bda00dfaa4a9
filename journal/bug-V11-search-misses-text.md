# V11: the search missed stroked letters and text with an unknown charset label

**Found by** a tester of the clients (model-labelled), on real processes.

**Symptom.** `Tromso` did not find `Tromsø`. ASCII text labelled `charset=latin-1` was shown as a file, and no search found it.

**Cause.** Unicode does not decompose a stroke. The browser's decoder refuses labels outside its list.

**Fix.** The browser's collator maps a Latin letter to its base letter. With an unknown label, valid UTF-8 is text, as in the CLI.

**Test.** The cases "stroked letters" and "an unknown charset label" in `search.test.js`, which fail without the fix.
