# V22: the console described a map by one feature, and lost the text of a file

**Found by** a tester of the console (model-labelled), on real processes.

**Symptom.** A fire map read "Staging area (safe)". A closure with a photo showed only the file's name. The text of an urgent alert was routine and had no area, so filters dropped it.

**Cause.** A row used only the first feature. The composer gave the subject to the file, and its text is a reply, which is not in the state. The node derives attributes only for the file.

**Fix.**

- A map with several features shows their number and names.
- A file's row on the screen asks for the first plain text reply of its sender. That also repairs entries that are already published.
- The text of an image gets the subject, because the history prunes a reply and the state keeps its entry. Other files keep the subject: a table or a map is itself the state.
- The composer reads the accepted file's priority and area from the outbox, and gives them to the text. The draft remembers the file, so a retry does the same.

**Tests.** "describes a whole map…" and "gives the text of an alert…" in `state-content.test.js`, which fail with 0.9.0.

**Cost.** One request per second for each file on the screen that has no text. An image now leaves with the history, while its text stays.
