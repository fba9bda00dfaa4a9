# U17: A restored snapshot sends a deleted update after a newer one

A tester of recorded histories found it (model-labelled). **It is open**, and has neither an attempted fix nor a test.

A cut-off node has a pending update, restarts, and queues "closed". After a volume snapshot, "closed" is deleted, the data directory is emptied, and "open" is saved. With the
snapshot restored, peers deliver "closed" after "open" if that has the lower incarnation, as in 5 of 12 set-ups.

By reading, `Baseline::is_outdated` compares only the highest `seq`, which is the pending update's on both sides. It should also use the publisher's `restore_failure`, and
store the known chains so that it survives an interrupted recovery.
