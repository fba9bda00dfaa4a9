# V13: an open thread showed both copies of a reply after a rebuild

**Found by** a tester of the clients (model-labelled), by reading.

**Cause.** The thread keeps its messages when its node loses its disk, and compares only ids. The rebuilt log may have the other copy of an update as its record.

**Fix.** The thread also reads alias lines, and removes a message that has become an alias of another one that it shows.

**Test.** "shows one copy of a reply in an open thread if the rebuilt log has the other as its record", which scripts the node's answers.

**Cost.** None. Both copies are visible until the node has fetched the second, since it cannot relate them earlier.
