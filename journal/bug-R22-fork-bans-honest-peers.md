# R22: A node bans honest peers during a fork

A tester of recorded histories found it (model-labelled). **It is open**, and has neither an attempted fix nor a test.

The majority's version 2 rotates a key, which then publishes. One node holds another version 2. After version 3 ends the fork, that node is `ready` with a lag and delivers nothing.
With 8 MiB of retention, it recorded a gap over messages that members held in 2 of 4 runs.

By reading, it verified the message with its own branch's key, and banned the three peers that sent it for 300 s. `handle_new_roster` keeps those bans.
